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
