# A concentrator's cost at 2,000 substations

## Problem

The published cost, 6.6 ms for a sample, was that of `FleetMonitor` alone. With its shard, its sockets and its peers, one of three concentrators needed 20 to 24 ms for each 20 ms sample, on one thread.
On real processes no relay was ever armed.

## Method

A study of 2,000 substations on links of 256 kbit/s recorded each concentrator's input (`generate_island.py --seed 905002000`; a unit of 1,495 MW trips as 190 substations crash).
A throwaway program replayed it through `ReportReceiver`, `Concentrator` and `ControlChannel` on loopback sockets, read each thread's processor time, and hashed every output.
An unchanged hash showed that a change was cost only. The times are for the 7 s around the trip, on a shared AMD EPYC in a virtual machine. One binary varied by a fifth.

Three alternating runs of `9bd5127e` and of the result, in ms for each sample:

| Thread | Before: mean | p99 | Worst | After: mean | p99 | Worst |
|---|---|---|---|---|---|---|
| Reports | 3.6, 4.2, 4.0 | 7, 6, 7 | 7, 7, 8 | 3.0, 3.4, 3.1 | 4, 5, 5 | 6, 6, 6 |
| Main | 20.2, 23.9, 22.3 | 50, 58, 47 | 107, 124, 112 | 5.7, 6.4, 5.8 | 16, 19, 16 | 23, 22, 22 |
| Decision | | | | 7.0, 8.2, 7.5 | 16, 19, 16 | 17, 20, 22 |

## The limit

A core here streams 40 GB/s, and a miss that nothing overlaps takes 165 ns. Per-item costs of system calls are estimates.

| Thread | What a sample needs | Limit, ms | Now, ms |
|---|---|---|---|
| Reports | 1,333 datagrams, at about 1 us to receive, authenticate and decode | 1.3 | 3.2 |
| Main | 6,700 reports and 3 MB of state; 600 datagrams to seal or open, at 1 us | 0.7 | 6.0 |
| Decision | 4,000 readings, 20,000 feeders and 3,000 machine models: 12 MB, and 0.4 ms of arithmetic | 0.7 | 7.6 |

The aim of twice the limit is missed, and so is 5 ms during an incident; a quiet sample takes the decision thread 4 to 6 ms. No function has more than an eighth of the main or the decision thread.
Substations report in any order, the state is several times the 1 MB of a core's cache, and each stage reads it again.

## Changes

| Change | Its own gain, ms for each sample |
|---|---|
| Flat arrays in place of protobuf readings in the merger and the frames; arenas for updates; the downlink scheduler visits only links that are due | Within the noise. With the next two, 22 became 18.9 |
| Threads make the `sendmmsg` calls | A summary for 1,333 hosts holds the main thread for 1.35, from 6.6. All sending: 7.1 to 3.1 |
| The playback's machines in vector lanes | 0.35, from about 1 by its share of the profile |
| `FleetMonitor` on its own thread, with mimalloc and huge pages | 18.9 on one thread became 9.1 and 10.6. The sum did not fall |
| Relays' keys derived at the start | The worst send fell from 101 to 9. The first log acknowledgements, or a peer's failure, had derived thousands |
| Breakers in their own array, and a prefetch of each report's feeder | 2.5 to 1.4 |
| A prefetch of the ledger's records for each reading | The decision thread: 9.3 to 7.9 |
| Reports pass to that thread every millisecond, and not every five | By the periods, 3.5 ms less latency. Not measured |

I expected smaller records to be enough, and they left 18.9 ms. The time is spent waiting for memory in dozens of functions, so only a second core gave the margin.

## Slow samples

These are from `FleetRig` on the same grid, and give the slowest sample.

| Cause | Change | Gain, ms |
|---|---|---|
| A round's first allocations took new pages, at 2 ms a megabyte in a virtual machine | The heap is faulted in at the start | 18 of the first round's 30. The process has 560 MB, from 350 |
| The first round read every feeder's rank from its slice | The rank is read when the row arrives | 4 |
| Each set of assumed trips solved the network again for 40 to 90 samples | Equations are kept for each set | A review of trips: 22 to 13. In a silent area 743 to 615 only, because a changed source is a new set |
| Those solves were one at a time | Eight in vector lanes | Their own time fell by 47% |
| A silent area has 12 candidates in one zone, and the search tried hundreds of sets | At most 4 in a zone at this size | 55 to 433 became 40 to 66, in seven cases |

The last is the only change of a decision, and only above 222 buses. All seven cases held their promises, five with the same relief, and two sooner (2,964 to 1,357 ms, and 2,962 to 654).
A limit of 4 for the whole grid was simpler, but relieved seven simultaneous trips with no meters in 626 ms, against 231.

## Not built

| Option | Why not |
|---|---|
| A packed format for the exchange | Receiving, opening and parsing take 0.8 ms in all. Concentrators of two versions would ignore each other during an update |
| Send a round first to the hosts that must open | The largest trip opens feeders at most substations, and the sending threads leave about 1 ms to gain |
| A ledger of 32 bytes for each feeder, and a list that ends at the cut | About 2 ms in an incident. The rules sum over all feeders, so it is not cost only |
| The flows of a hypothesis by superposition | About three times on the solves, for 100 KB more in each sample, and other rounding |
| A cheaper split | Each side replays 2.5 s of frames through all 500 units, which takes up to 135 ms. Sharing the parent's playback would remove most of it |
| Build the two sides of a split on two threads | Tried: 115 to 145 ms became 153 to 201, on a busy host. A later attempt gained ([incident-cost.md](incident-cost.md)) |
