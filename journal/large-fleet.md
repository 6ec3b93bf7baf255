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

## The final runs, and the tail that remains

`docs/scaling.md` has the figures for `b156ca3`. No promise broke, but relief did not improve: p50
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
