# A concentrator's cost during an incident

## Problem

On real processes at 2,000 substations, the frame that shows a trip took 10 to 15 ms to become a round, all of it relief time. The decision thread was then saturated for much of the next 1.5 s,
and a split stopped the summaries for longer than the 130 ms after which relays decide alone. The target is 10 ms at p99 for each 20 ms sample on every thread. **It is missed.**

## Method

Studies from `links` seeds 911000000, 911000002 and 911000022 recorded the input of one of three concentrators. Two further cases replace the faults of the second: the 200 substations
around the unit fall silent, or 23 lines open and split off a quarter of the grid. The grid of 5,000 substations has 625 units, and its links have no limit.

A throwaway program replayed each through `Concentrator` and `ControlChannel`, which sealed every datagram and sent none. On one thread it hashed every output, and on two it ran in real time.
The peers' recorded rounds arrive too, and cost nothing, so they can hide a slow decision. At 5,000 substations they did.
The baseline is the same tree with these changes reverted. The replay had two cores of a shared AMD EPYC whose load average was 50 to 370, so one binary varied by a third.

## Result

These are three alternating runs, in ms. "First round" is from the loss's first sample until the round is sealed for every host. Thread times cover 2 s before the loss to 3 s after it.

| Case | First round: before | After | Decision thread's mean: before | After | Its p99: before | After |
|---|---|---|---|---|---|---|
| 400, metered trip | 48.5, 48.2, 48.0 | 48.2, 48.0, 48.0 | 1.9, 2.0, 1.9 | 2.0, 1.7, 1.7 | 3.5, 3.4, 3.4 | 4.1, 2.8, 3.0 |
| 2,000, metered trip | 87, 87, 87 | 84, 85, 86 | 7.9, 7.2, 8.9 | 6.5, 6.7, 6.2 | 20, 20, 20 | 19, 20, 19 |
| 2,000, the unit's substation fails | 81, 79, 79 | 77, 77, 77 | 7.5, 7.3, 7.4 | 5.5, 6.0, 6.3 | 20, 20, 20 | 14, 15, 15 |
| 2,000, no unit | 104, 98, 103 | 96, 96, 97 | 7.9, 7.6, 8.0 | 7.0, 6.1, 7.0 | 20, 20, 20 | 18, 17, 20 |
| 2,000, silent area | 153, 157, 158 | 137, 138, 136 | 8.3, 7.4, 8.0 | 7.3, 7.1, 7.3 | 20, 20, 20 | 20, 20, 20 |
| 2,000, split | 369, 430, 428 | 364, 377, 368 | 6.6, 7.4, 7.3 | 5.7, 5.6, 5.9 | 20, 20, 20 | 12, 12, 12 |
| 5,000, metered trip | | | 10.2, 10.8, 9.4 | 8.2, 8.9, 8.8 | 20, 21, 21 | 20, 20, 20 |

A thread cannot show more than about 20 ms for a sample, so 20 means saturation. The main thread's mean for the metered trip fell from 5.5, 5.5 and 6.1 to 4.7, 4.9 and 4.6, and its p99 stayed at 14 to 16.
At 40 substations the one thread takes 0.2 ms, as before. The split's own step took 173, 159 and 150 ms, and now takes 79, 79 and 81 if the second core is free.
In the table it shared that core with the main thread, and the longest gap between summaries went from 144, 202 and 199 ms to 133, 160 and 138.

## Changes

Gains are from profiles of the replay at 2,000 substations, which inflate times by up to half. Those with no figure were not separated from the noise.

| Change | Its own gain, ms | Output |
|---|---|---|
| The ledger describes its feeders once for the three lists of a round, and prefetches its stores | The first round's lists: 6.5 to 1.6 | Same hash |
| A summary's lists are decoded once, and searched for each host | With a split, trimming for all hosts was 4 ms of each summary's 5.5; the whole send now takes 1.7 | Same hash |
| Each line's slip is stored once for each sample, and only slipping lines are sorted | About 0.4 for each sample of an incident | Same hash |
| The playback copies its machines at every tenth sample, and keeps the inputs between | A split: 19 to 3 | Same hash |
| Medians with no branch on a comparison | The jump detector in a split: 15 to 5 | Same hash |
| The two sides of a split on two threads | 122 to 72 | Same hash |
| Above 7,500 MW, the balance reuses equations whose sources differ by under 0.1% of the load, less 7.5 MW | Extending them in 2.5 s of an incident: 490 to about 130 | Same hash in three cases. The fourth's first round had 2,796 MW for 2,794 |
| A vectorized sine and cosine, and stored admittances, for the lines' exports | For each call, about half | Same hash; the rounding differs |
| From 5,000 feeders, the four jobs that read a whole shard each have their own sample | The longest of them blocks the main thread for 2, where all took 5 | Their messages leave 40 to 80 ms later in each period |
| Another thread encodes and hashes the restart cache | 4 to 9 on the main thread, every 2 s | The file is written 0.5 s later |
| A dense array of loads for frames, no copies of the entries in the planner, one sweep for a lone missing bus, two prefetches | | Same hash |

Full studies of the metered trip and of the silent area, with the reuse of equations, held every promise. They were relieved in 186 and 266 ms.

## Wrong guesses

- I expected to need threads for the flows of the hypotheses. A count showed that 110 of 117 recomputed series had the same trips as an earlier one, and differed only in their sources, mostly the unread openings.
- I sorted only the lines whose slip could confirm a split. That differs once an unmeasured bus changes sides, so every slipping line is sorted.
- Equal hashes did not prove equal studies. Hosts shared one trimmed message, and the simulated network draws a latency for each message object, which moved openings by 0.25 ms. Each substation has its own copy there again.

## What stands in the way

The limit is 0.7 ms for a sample ([concentrator-cost.md](concentrator-cost.md)). The deciding step of a trip at a failed substation now has no large part:

| Part | Profiled ms |
|---|---|
| Building the frame, the trace and the playback | 1.7 |
| Classifying the step and testing trips | 4.8 |
| The split detector | 0.7 |
| Listing 20,000 feeders, about fifteen passes over them, and the bound | 3.7 |
| Scheduling and sealing for 1,333 hosts | 2.1 |

The main thread's p99 is the arrival of a table, whose slices it parses within about five samples. The decision thread's is the review of trips, every fifth sample, and most of that is the zones' fits and the flows.

| Option | Why not |
|---|---|
| A list that ends at the cut | About 2 ms for each sample of an incident. Six rules read the available feeders, each up to its own amount, so no one length is provably enough |
| Threads for the listing or the hypotheses | About 1 ms each before a round. The round would then wait for more processors, and hypervisors stole 13% of the time at full size. Not measured |
| Summaries that continue while the decision is busy | They would stop relays from deciding alone on an old frequency, and no study can test that, because virtual time charges nothing for computing |
| A split that shares its parent's playback | Each side's machines are damped against that side's mean speed, so the result would differ. They are a third of the remaining time |

A split's second thread has normal priority, and the decision waits for it. So it gains only on a host with a free core.
