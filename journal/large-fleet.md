# Relief time at 10,000 relays

## Problem

On commit `3560f8a`, with two of twenty relay machines lost at each trip, 7 of 20 trips took 283 to
334 ms. We had guessed that in those the lost machines held much of the cut.

The records say otherwise. The lost relays held 8 to 13% of the cut in the slow trips, and 7 to 14%
in the fast ones. Six of the seven were the six losses with no unit. Their first cut is only 75 to
86% of the loss, and the top-up began 180 ms after the first sample.

Size was not the cause either. The same 20 losses in virtual time at 460 relays, with four whole
substations crashed and a 5 ms delay, gave 10 trips of 256 to 293 ms. With leases in the fleet
protocol (`e425bc0`) the same 10 took 209 to 247 ms. What size added was queueing:
see [gateway.md](gateway.md).

## What the round trip costs

The same 20 losses in virtual time, at `53a4ce0`, with 460 relays:

| Faults at the loss | Median, ms | Worst, ms | Commanded at the third sample, median |
|---|---|---|---|
| A random 10%, no delay | 155 | 204 | 72% of the loss |
| Four whole substations, 5 ms each way | 185 | 237 | 57% |

We suspected late leases, and a trace showed none. At the third and fourth samples most buses can
bound the loss from below at only 65 to 85%. The best-informed buses set the cut, and the rest of it
follows their notice one round trip later. So this difference belongs to the network and the kind of
fault, at any size.

## Why 20,000 relays did not arm

We ran the old build again at that size, with counters on every host. Each server received 146,000 to
234,000 datagrams a second, and its tunnel thread used 86 to 100% of a core. The leader sends a table
as 20,000 datagrams at once, into a transmit queue of 2,000, which dropped 1,600 to 10,300 in most
seconds. Slices always leave in the same order, so the drops probably hit the same last substations
each time. With [gateways and paced slices](gateway.md), 20,000 relays armed in 7 s.

The first pacer gave each slice a release time. A leader that had been busy then released all that
were overdue at once, and the queue still dropped up to 825 at 10,000 relays. It now never catches up.

## The concentrator's control thread

At `682b2e1`, three trips at 10,000 relays held. One at 20,000 broke the order, with the control
threads at 83 to 100% of a core. Notices probably waited there until their 80 ms leases had expired.

Each publication passes over the whole fleet's ledger, and one was allowed every 2 ms, ahead of any
messages that were waiting. We recorded one concentrator's input in a study of 10,000 relays and
replayed it under a profiler.

| Change | Gain by itself |
|---|---|
| Fill a share by its real size, not by 80 feeders | 7,305 to 4,555 datagrams in the first second |
| Prefetch the ledger's entries in rank order | The ledger's passes fell from 28% to 19% of the profile. Wall time was too noisy to confirm it. |
| Drain the socket, for up to 4 ms, before publishing | Not measured by itself |
| Send summaries in paced batches of 128, not 375 at once | Not measured by itself |

With these (`196b2a7`), 5,000 relays on 14 machines held in four trips. One trip with 10,000 on the
same 14 still broke the order, by 3 ms.

## A core for the tunnel

A host's first commands mostly reached the plant within 0.2 ms of each other. The tunnel is an
ordinary process, so it ran only after every real-time relay had finished. We left one of 8 cores
free on one of two hosts, and swapped them after two trips. The first command arrived 3 to 6 ms after
its sample with the free core, and 5 to 9 ms without. The final runs left one free on every machine.

## The tail at `b156ca3`

In 20 trips, no promise broke, but relief did not improve: p50
167 ms and worst 360, against 164 and 334 on other seeds before. Our trials had drawn no loss without
a unit, and virtual time had predicted about 250 ms at worst. The two slowest trips, repeated in
virtual time with the same 10,000 relays and faults:

| Seed | Real | Virtual, 5 ms delay | And up to 12 ms of jitter |
|---|---|---|---|
| 17000000 | 358 ms; top-up from 190 | 231 ms; from 120 | 275 ms; from 160 |
| 17000008 | 360 ms; top-up from 220 | 244 ms; from 130 | Not run |

So many small feeders do not cause the tail, and jitter reproduces a third of it. A sample counts as
complete when 99% of every concentrator's signals have arrived. The slowest machine therefore
probably sets the time of the top-up, just as 1,500 breakers open and their relays signal and write
their logs. We did not measure that lateness.

Not tried: moving summaries, tables and log traffic off the control thread, and delaying log traffic
until the top-up.

Tried and not kept: letting the first cut pass its limit by up to 3% for unheard load in its last 30%
of ranks. In 80 virtual trips with four substations lost, the median fell from 196 to 176 ms. It uses
nearly all of the margin against an over-shed if those relays reconnect, and was not tested for that.

## Measuring the top-up

We traced every relay wake and every concentrator loop in four real trips at 10,000 relays (seeds
17000000 to 17000003). The guess above was wrong: relay machines were not the slow part.

| Stage | Measured |
|---|---|
| A machine's 140 to 340 urgent relays handle one sample | 2 to 5 ms, at 50 to 115 us each |
| A signal reaches its concentrator, from the sample | Median 11 to 20 ms |
| The slowest 1% at the worst concentrator | Up to 161 ms. In three of four trips, one of the six was far later than the rest. |
| A sample is complete, from the sample | 35 ms at best, and up to 170 ms |
| A concentrator's control thread, in the first 220 ms | Busy for 97 to 177 ms; a publication took 0.5 to 1.8 ms |
| The plant publishes a sample | 5 to 8 ms late, when about 1,000 commands or openings fall in one step |

Those delays then met a cliff in the policy. A relay subtracted the load that its *newest* sample
showed as shed, and also all that the status, one sample older, listed as about to open. While the first
cut's breakers travelled, that counted up to half of the loss twice. So with more than 18 ms from a sample to
its status, no top-up began until the whole first cut had opened. Virtual time with a 5 ms delay was just
short of the cliff, which is why it had predicted 250 ms.

## What each change gained

Virtual time reproduces the real tail with 8 ms of delay and 6 ms of jitter. Each row has the same 60
`relief` losses at 1,500 relays, with two twentieths of the substations crashed. The real runner needs
10 to 15 ms to kill 500 processes, so some relays answer the census first; "spread" reproduces that.

| Crash | Change, each added to the last | p50 / mean / worst, ms | Over 250 ms |
|---|---|---|---|
| At once | None | 175 / 202 / 319 | 20 |
| At once | Use the trace at the status's sample | 175 / 194 / 284 | 8 |
| Spread over 14 ms | The same | 174 / 205 / 408 | 13 |
| Spread | Allow for overdue load, also after breakers open; do not wait for the slowest concentrator | 174 / 196 / 285 | 10 |
| Spread | Unheard substations beyond the promised share may pass the limit | 170 / 187 / 277 | 6 |
| Spread | Calibrate when 80% of a sample's signals are due | 170 / 186 / 276 | 5 |
| Spread | One bus may extend a notice by 3%, below 94% of the loss | 168 / 184 / 276 | 3 |

Virtual jitter has no long tail, so it hides most of what the two changes to waiting gain. Five real trips
with all of these, on other machines than before:

| Seed | Loss | Lost share of the cut | `b156ca3`, ms | First row's change and an early form of the second, ms | All, ms |
|---|---|---|---|---|---|
| 17000000 | No unit | 14% | 358 | 354 | 256 |
| 17000001 | G01 | 8% | 141 | 136 | 142 |
| 17000002 | No unit | 14% | 305 | 285 | 263 |
| 17000003 | No unit | 8% | 277 | 316 | 260 |
| 17000004 | G02 | 14% | 291 | Not run | 165 |

The last column also has fewer routine publications, and its plant had 8 cores instead of 4. Control threads
were then busy for 71 to 156 ms of the first 220.

Those traces showed that a peer's openings arrived just after the status that needed them, which was about 10%
short. Concentrators now share an opening at once. In four virtual trips at 10,000 relays, that added 3 to 4% of
the loss to the first top-up, and took 0 to 3 ms off relief.

The largest gain came from the estimator. With the pooled voltage step, most losses need no top-up: at
7 ms of delay and 5 ms of jitter, the 60 trips took 141 / 155 / 253 ms, against 134 / 142 / 219 ms with 460
relays, random faults and no delay.

### The margin for unheard substations

This is the idea that we had rejected above, made narrower. It needs whole substations to be silent for two
samples, and a single large loss. It counts only their load beyond the first 62%, where a cut-off relay has not
promised to open. Its cost appears if they return at once. With them cut off for 40 to 190 ms, the largest total
in 626 trips was 107% of the loss; the four largest were 104% without these changes. No promise broke in 240
`protection` and `relief` scenarios in which whole substations crashed, paused or were cut off around the loss.

### Not kept

| Option | Result |
|---|---|
| Update only the ledger entries that have changed | The replayed output was identical, and the time was too: 150 to 192 ms against 174 to 179. The branches that skip an entry are unpredictable, and probably cost as much as the update. |
| Only one relay in seven proposes or signals its first estimate | In one real trip, the third sample's signals fell from about 3,350 to 1,160. Their median arrival stayed at 12 to 13 ms. |
| Send a status as soon as load becomes replaceable | 0.4 ms off the mean |
| Take 3.5% of the loss as absent one sample sooner | 1.3 ms off the mean, for more risk of an over-shed |
| A gateway reports that its relays' processes have exited | Not built. A machine that loses power reports nothing. |

## The runs at `51ce9e3`

Median relief was 148 ms and the worst 170; `docs/scaling.md` at `dd4a1ec` has all the figures.
We planned 20 trips and a power loss. The machines stood idle for about
eight minutes before the first trip, and the budget for them ended during the twelfth. The run was stopped
before anyone had read its relief times.

All 11 took one round, so they do not measure the top-up. Virtual time expects one in about a fifth of trips,
so that was partly luck. Sharing openings at once, and computing the plant's samples 17 ms ahead instead of 8,
came after the last traced runs, and their gain on real machines is unmeasured. The longest order inversion
was 82 ms, against 67 ms at `b156ca3`; we did not trace why.

## With event playback, at `35067c5` and `96d912c`

| Relays | Cores of a relay host; of a concentrator host | Broken | What was seen |
|---|---|---|---|
| 50,000 | 5; 4 | 2 of 2 | Concentrators preempted the tunnel, which dropped up to 56,000 packets on one host |
| 50,000 | 5; 8 | 6 of 9 | Eight hosts, the plant's among them, lost 14 to 52% as much time to the hypervisor as they used |
| 10,000 | 5; 8 | 4 of 5 | One relay host lost half of its time, in stalls of up to 50 ms. With the crashed host, that is twice the fault budget |
| 10,000 | 8; 8 | 0 of 20 | New machines. No host had lost over 5% after the first three trips |
| 50,000 | 8; 7 | 4 of 11 | Stolen time was not measured |

Every failure includes order. In two of the last four, 13,000 relays were to open at once, and the commands took over 57 ms
to reach the plant; in the one read, 126 ms. The other two are unit-less losses, whose cause was not traced. The records do not separate a relay's delay
from the tunnel's or the single plant process's. The best rounds reached 99% of their relays in 7 to 12 ms.

In the first row a concentrator had forgotten the incident after a gap, and added 2 to 4 MW as if for a ramp. That is not fixed.
