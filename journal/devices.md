# Real devices

## Problem

The only source of samples, time and breaker counters was the simulated plant, and `init` refused a
deployment without it. The event log is keyed by a breaker's operation count, which most Modbus I/O
does not have.

## Where the gateway runs

| Option | Result |
|---|---|
| In each relay | A PMU serves few clients, and a relay logs for its neighbours, so it would poll their breakers too. Not built. |
| In the bus node | The first plan. A relay host now has two active bus nodes, and two writers of one counter file and one coil need an election. Dropped. |
| Its own process, one a host | Chosen. While it was down, the host's relays had no samples, so it now has [a standby](single-processes.md). |

`BusPublisher` publishes all feeders of an instant together, so one stream with 80 ms of latency would
have delayed every relay. Each stream is written as it arrives instead. That needed two changes in the
subscriber: it takes a neighbour's newest reading, and does not count a faster stream's samples as lag,
which would have put the host into overload control for good.

## Time

Taking the sample clock from PMU time stamps lets one bad clock move a host, and leaves servers with no
source. Following the host's UTC exactly steps back at a leap second. Slewing alone would make every
frame 1 s late, and block the whole fleet for as long as the slew takes. So a frame's age is measured
against UTC, which steps with the PMUs, and then subtracted from the slewed sample clock.

Holding the newest frame would add no delay at 60 frames a second, but up to 13 ms of time error, which
is 20 mHz at 1.5 Hz/s against 1 mHz of noise. Frames are interpolated, and never across a lost one.

## Counting without a counter

The host counts position changes and syncs the count. Each case below is a test:

- A crash before the sync: the restart sees an open breaker and a saved "closed", and gives the same count.
- A closing that is not yet saved, then a trip and a crash: the restart would see "open" twice and miss
  an opening. So relays see a closing only once it is saved. Trips never wait.
- An old or empty disk would reuse logged keys, and the log would silently drop those openings. So every
  start asks the leader for the newest state, and counts stay unsaved until it answers.
- A device's own counter moves before or after its contacts, so adding both would count twice. It is compared
  only after 0.5 s without change, and only raises the count.

One case remains. If the disk is lost and the breaker opens before the leader has answered, the opening
is logged once, but its details are written under the old count, and may merge into that older entry.

## Shadow mode

Disarming a row in the next table would leave two rankings live for 30 s, as any change of order would.
Shadow mode is therefore part of the order, and costs up to 35 s in both directions. A relay stores the
interval, because its fixed stage must stay suppressed without a table. A shadowed relay's own sums
include other shadowed feeders; with only armed ones, all 460 would have had a threshold of 0 MW.

Suppressed trips are acknowledged by a time in the relay's table row, which needed no new return path.

Concentrators count no shadowed load in a round, so a wholly shadowed fleet would get no rounds and
exercise only the standalone rules. With no armed load to displace, they count it.

## Latency

`measure_latency.py`, 460 relays and 40 PMUs at mixed rates, on 32 shared cores with real-time priority.
It includes the relay and pymodbus.

| Load average | Openings | p50 | p99 | Maximum |
|---|---|---|---|---|
| 7 | 915 | 1.53 ms | 3.62 ms | 4.89 ms |
| 31 | 912 | 1.61 ms | 4.66 ms | 6.20 ms |

Both meet the 5 ms target, so a second Modbus connection for commands, and writing adjacent coils in one
request, were not tried.

## Wrong guesses

- A whole stream was refused if one row named a channel that it lacked. One misspelt new feeder would
  have blocked its substation.
- A lost stream's invalid samples were published at their deadline, 140 ms late. Concentrators wait for
  the slowest bus, so that would have delayed the whole fleet. They are now published at once.
- The end-to-end test expected relays with a lost stream to stay closed, and failed on order (170 MW lost,
  178.8 shed). They follow rounds by design, so it now requires the whole prefix of the ranking. A relay
  with an unreachable breaker would have been counted in the same way, and now reports that it is unable.

## Frame rates and latency

The decision was developed on samples that arrive every 20 ms with no delay, and one real trip at mixed rates had passed.
A study can now take its samples from frames, through the gateway's own resampler. The frames interpolate the plant's 50
samples a second, which is exact at 25 and 50, and blurs the others more than a PMU would. Their latency varies by 10 ms.

By arithmetic, a relay's reports to one concentrator are 40 ms apart at 25 frames a second, 33 or 67 at 30, 33 or 50 at 60,
and 33 or 42 at 120. The roster took 46 ms for overdue, so that was the first suspect. **It was not the main cause.**

Each cell is broken runs. They trip G01 to G05 at `peak` as 46 relays fail, reuse one set of response models, and were the
tuning set. Columns are frames a second and latency in ms. With no frames, 0 of 40 broke.

| Change | 25, 30 | 30, 30 | 60, 30 | 120, 30 | 50, 60 | 25, 80 | 30, 67 |
|---|---|---|---|---|---|---|---|
| None | 3/20 | 1/20 | 2/20 | 1/20 | 1/20 | 4/20 | 3/20 |
| Only true values, at the frames' irregular times | 0/20 | 0/20 | 0/20 | | | | |
| Only a constant delay for every sample, and `network_delay_s` 0.05 | 4/20 | 3/20 | | | | | |
| Interpolated signatures; timeouts and the schedule follow the settings | 0/20 | 0/20 | 1/20 | 1/20 | 1/20 | 0/20 | |
| And commands dated later than their samples | 0/40 | 1/40 | 1/40 | 2/40 | 0/40 | 1/40 | 1/40 |
| The same, once losses were sized from bus phasors | 4/20 | | 0/20 | 0/20 | | | 0/20 |
| And frequency from linearly interpolated angles | 2/40 | | 2/40 | 1/40 | | 2/40 | 0/40 |
| With a parabola instead | 0/40 | | | | | 0/40 | 2/40 |

- Interpolation spreads a jump over more samples, so no signature fitted, and p90 relief was 2 s at 25 and 30. Training now
  passes its traces through the same interpolation, at a random frame phase. One more sample in `jump_count` cut the worst
  relief at 25 from 1,353 to 362 ms.
- A jitter buffer in the gateway would have added up to 27 ms to some samples, and by itself fixed nothing.
- A concentrator dated a command by its report's sample. With late samples it took travelling breakers for stuck, and replaced
  them: the mean shed was 101.7% at 60 ms, and 100.1% after the fix.
- FREQ at 25 frames a second does not sum to the angle, because it omits every second interval. Sizing from phasors then
  over-shed by up to 54%. Angles also make the samples independent of a vendor's frequency filter.
- Linear angles give pairs of equal samples, which look like a stuck sensor, and like jumps. That broke 15 of 30 trips on
  the small island, and the parabola 0.
- A PMU stamps the centre of its window, and the plant the end. With measurements one sample earlier, 2 of 120 broke, against
  1 of 120, so stamps are not shifted.

A stream that needs more interpolation than `frames_per_s` is refused, which shows in shadow mode. One that is later than
`frame_latency_s` only raises the alarm, because a late sample is better than none.

On new seeds at fc973ea, 100 `relief` scenarios broke 0 times with no frames and at (50, 40) and (60, 33), once at (120, 33),
twice at (30, 67) and 12 times at (25, 80). All 12 broke the order. In the five that were read, the loss was no unit's, and the
first opening came after 370 ms, at the end of the 400 ms in which cut-off relays look for the fleet's shed. That is not fixed.

Over sockets, on the small island and with both active gateways failing, two trips of 20 MW at each rate shed 20.4 and 20.4 MW
at 25, 20.4 and 21.4 at 30, and 21.4 twice at 120, all in order.

At the same commit `measure_latency.py` missed its target: p50 2.87 and 2.62 ms, p99 8.32 and 7.18 ms. In the second run
the Modbus request left after 1.87 and 6.70 ms, which includes waiting for the device's earlier responses. The fixed stages and
the relays' wake groups have both changed since the first measurement, and the cause was not isolated.

In both runs every stream of 30 frames a second was wrongly refused, because it needs more interpolation than one of 25. With
that fixed, one run had p50 4.80 and p99 24.3 ms while the hypervisor took 7 to 24% of the CPU time. The next, with none taken
and the machine 87% idle, had 1.95 and 4.87 ms. So the target is met only barely, and only on a quiet machine.
