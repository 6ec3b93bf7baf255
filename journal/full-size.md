# Where the time goes at 2,000 substations

## Question

No grid of more than 100 substations had run on real processes. 20,000 relays need over 50 cores, so one machine of 32 cannot answer this:
do the plant, the concentrators and the leader keep real time at that size, and which phase of a trip takes longest?

## Method

The grid is synthetic: 2,000 substations, 500 units and 20,121 feeders. Each scenario is from the `links` profile, from seed 910000000. The largest unit trips with 1.9 to 3.0 GW.
At that instant a tenth of the substations crash, pause or are cut off, and one concentrator and both leaders crash. A quarter of the scenarios have a report storm.

There are 27 virtual machines of 8 cores: the plant, three with a coordinator and a store member, three concentrators, and twenty with 100 substations each.
The network between the centres and the field has a round trip of 40 ms and 1% loss, in place of the scenario's `network` event.

Two things differ from the target. A host has 100 substations, because the one plant process cannot send to 2,000 hosts: 800 datagrams took it 7 ms of each 20.
And nodes pace themselves with `link_kbit_s = 256`, but the network enforces no rate, so the roughly 18 ms that a slow link takes to send a frame and a round are missing.
The machines allowed no real-time priority.

A temporary patch wrote the sample clock at each step of the path, each thread's busy intervals, and `/proc/stat` at each sample. It is one `write` for each event.

**The limit** is 150 ms. A trip needs two samples, which came 33 ms after it. The network takes 20 ms each way, and 90% of the breakers travel within 77 ms.
Computing adds nothing to that count, since every step could be spread over more cores.

## What did not run at all

| Obstacle | Measurement | Change, and its gain by itself |
|---|---|---|
| The plant took a step for each breaker, up to 200 in a sample | 128 ms for a sample of 20 ms | Breakers share steps of 2.5 ms on such a grid: 10 ms. Their load changes later, never sooner |
| A concentrator's one thread was saturated with no disturbance | Of each second, 520 ms for reports, 190 for its peers and 290 for sending. Its summaries stopped, leaders resigned, and no relay was armed in 60 s | Threads for sending and for the decision, and less work for each report ([concentrator-cost.md](concentrator-cost.md)). Relays were armed in 18 to 34 s |

I had also suspected the leader, whose thread was at 99% in that first run. It was only losing and winning elections, and stayed under 31% once the concentrators kept up.
Studies had shown none of this, because virtual time charges nothing for computing.

## The first table

These are seven trips. Each cell is the median over the trips, in ms from the trip. Relief took 238 to 313 ms, and **286 at the median: 1.9 times the limit**.

| Phase | Half | 90% | Last | Limit | Why the last were last |
|---|---|---|---|---|---|
| Each host has the second sample | 35 | 36 | 42 | 33 | A slower machine |
| Each report of it is at a concentrator | 71 | 114 | 190 | 53 | More work: 1,000 relays wait over 4 ms for a core, and then report in batches of four samples. And stalled machines |
| Each concentrator sends a round | 162 | 168 | 170 | 53 | Waiting for others: a frame waited for its slowest substation, up to 160 ms |
| Each host has the round | 189 | 193 | 214 | 73 | A stalled machine, or a lost datagram |
| Each breaker is commanded | 198 | 213 | 1,024 | 73 | A fault: cut-off relays act alone at 1 s |
| Each breaker is open | 262 | 284 | 1,099 | 150 | The same |
| Each opening is in the log | 380 | 507 | 10,725 | | A fault: cut-off substations report when they are healed |

| Until 90% were commanded | Computing | Sending and waking | Disk | Stolen by the hypervisor | Waiting |
|---|---|---|---|---|---|
| Field machines | 19% | 18%, as kernel time | 0% | 7%; 39% on the worst | 57%, for the next sample or the round |
| A concentrator's main thread | 26% | 7% | 0% | Not separated | 67%, for reports |
| Its decision thread | 44% | | 0% | Not separated | 56%, for complete frames |

So machines mostly waited, and 109 of the 136 ms over the limit passed before the round. With 1,000 substations the decision thread was only 19 to 36% busy, and rounds were no sooner.
That pointed to coordination, not to cost.

Two of the seven trips held every promise, and all shed 98.7 to 102.4% of the loss. Four broke the order, each while a field machine or the plant stalled.
In two, three cut-off relays did not act; that was not reproduced in a study.

## What changed after it

| Change | Gain by itself |
|---|---|
| A frame no longer waits for the few readings that stall | Not separated at this size; see [relief-tail.md](relief-tail.md) |
| The decision thread's spike at the trip | Its worst sample fell from 39 to 16 ms in a replay |
| A trip at a substation that fails with it no longer waits 0.2 s | Two of four trips at 1,000 substations had their round at 261 and 263 ms for this reason, and a study reproduced one |

With the first two, the same seven scenarios ran again on new machines. The median round came at 143 ms instead of 162. But the hypervisor stole 13% of the field's time, and 50 to 71% on the worst machine of each trip,
and the plant was up to 172 ms late. All seven broke the order, relief took 227 to 2,095 ms, and the amount stayed within 99.0 to 102.7%. That run measures the machines more than the product.

## The table at `c778d18`

These are new seeds, from 911000000. The 26 machines were the ones with the least stolen time of 48, and 19 of them held the field. A first attempt was stopped after five trips, all broken, because
the plant's machine lost 70% of its time and sent a quarter of its samples over 100 ms late. The run was stopped after 23 of 30 scenarios.

Twenty were unit trips. Relief took 202 to 576 ms, and **323 at the median: 2.2 times the limit**. Nine held every promise. Eleven broke the order, three of them the views too, and all shed 98.3 to 101.8%.

| Phase | Half | 90% | Last | Limit | Why the last were last |
|---|---|---|---|---|---|
| Each host has the second sample | 32 | 39 | 50 | 30 | A stalled machine |
| Each report of it is at a concentrator | 74 | 129 | 300 | 50 | Stalled machines, and batches of four samples on a busy host |
| Each concentrator sends a round | 186 | 188 | 189 | 50 | Waiting for others; 89 ms in the best trip and 333 in the worst |
| Each host has the round | 207 | 221 | 233 | 70 | A stalled machine |
| Each breaker is commanded | 216 | 255 | 1,033 | 70 | A fault: cut-off relays act alone at 1 s |
| Each breaker is open | 283 | 322 | 1,101 | 147 | The same |
| Each opening is in the log | 450 | 620 | 10,862 | | A fault: cut-off substations report when they are healed |

| Until 90% were commanded | Computing | Sending and waking | Disk | Stolen by the hypervisor | Waiting |
|---|---|---|---|---|---|
| Field machines | 23% | 21%, as kernel time | 0% | 13%; 62% on the worst | 42% |
| A concentrator's main thread | 13% | 11% | 0% | Not separated | 76% |
| Its decision thread | 43% | | 0% | Not separated | 57% |

**This is slower than the first table, and shows no gain from the changes.** The machines differ, and twice as much time was stolen, so it shows no loss either. The two builds were never alternated on one set of machines.

The other three scenarios lost 1.9 to 2.8 GW with no unit at one bus. **All three shed a wrong amount:** 88%, 117% and 124%. Both over-sheds came from a late round, at 4.3 and 6.9 s.

I first put that down to the stalls, which was wrong. A study of the third, seed 911000022, sheds 135% with no stall, and four cut-off relays stay closed in it too. Its first round is sized at 1,550 MW for 2,182 MW, and
one at 4.1 s at 2,900 MW, so the estimate itself is wrong. The cause was [traced later](bugs/source-placed-at-silent-bus.md). Twenty losses of 300 to 1,100 MW on a lattice of 400 buses were shed by at most 111%, so there is no quick test yet.

## What stood in the way after the first series

- **The round waits for reports.** A tenth of them are 100 ms old or more on arrival, against 20 ms of network. Ignoring the slowest 2% of substations does not help when one stalled machine holds 5% of them.
- **The test's hosts.** With 1,000 relays on seven cores, a sample's wakes take over 4 ms, which turns on batching. A host for each substation would not batch, but needs a plant that can send to 2,000 hosts.
- **Stalls break the order by themselves.** The promise allows 100 ms, and machines stalled for longer. Those hosts come on top of the tenth that the scenario fails.
- **A trip whose own substation fails** is sized from its neighbours, which takes more samples. That is a tenth of the trips, so it sets the 99th percentile even in studies.

## One host for each substation

This ran only at 400 substations, with 20 hosts on each machine, before any of these changes. Two trips shed 101% in 318 and 401 ms, and broke the order while machines lost up to 77% of their time.
The 800 bus nodes used 23 cores, against 8.5 for the 3,983 relays, which led to the work in [substation-host.md](substation-host.md).

## Questions for the second series

- How much of the wait before the round is Zomara's rule for releasing a frame, and how much is the machines? That needs each reading's arrival time, and two builds alternated on one set of machines.
- With hosts of 50 substations, which need not batch, what are the slowest of 30 trips?
- What does virtual time give at this size, where links have their rate and nothing stalls? 100 studies of 3.6 GB take ten core-hours.
- Where does each promise first break at 5,000 substations, at 64 kbit/s, and with a second loss?

## Method of the second series

The grid is `generate_island.py 2000 --seed 905002000`. There are 39 virtual machines of 8 cores: the plant, three with a coordinator and a store member, three concentrators, and 32 with about 62 substations each.
They were the steadiest of 45, and allowed real-time priority. The network, the scenarios and the temporary probes are as before, so links again have no enforced rate. Studies give the figure with that rate.
The two tables are from two sets of machines, whose speeds can differ, and from different seeds. Studies of equal seeds separate the code's gain from that.

**The limit is 127 ms at the median and 137 at worst.** The first sample comes 0 to 20 ms after a trip, the network takes 20 ms each way, and 90% of the breakers travel within 77 ms.
The first series counted two samples, but one is enough if it holds much of the trip.

## The table before and after

Before is `9ae3415`, with 7 unit trips from seed 952000000. After is `d2e400c`, with 33 from seed 956000000. Each cell is the median over the trips, in ms from the trip: half, 90% and the last.

| Phase | Before | After | Limit | Why the last were last |
|---|---|---|---|---|
| The deciding sample is taken | 17 | 21 | 10 | A sample that holds under about 7 ms of the trip often cannot confirm it |
| Each host has it | 23, 24, 28 | 26, 26, 29 | 10 | The plant sends to the hosts in turn |
| Its readings are at the concentrator (56%, 89% and 98% of the live ones) | 57, 63, 87 | 55, 63, 68 | 30 | A slower machine: the hypervisor stalled one host in most trips |
| The frame is released | 107 | 81 | 30 | Waiting for others: the failed tenth never arrives |
| The round has left | 119 | 88 | 30 | Computing |
| Each host has the round | 140, 140, 141 | 110, 111, 116 | 50 | A stalled machine |
| Each breaker is commanded | 148, 152, 1,011 | 115, 120, 1,010 | 50 | A fault: cut-off relays act alone at 1 s |
| Each breaker is open | 213, 226, 1,089 | 181, 193, 1,083 | 127 | The same |
| Each opening is in the log | 344, 367, 10,468 | 287, 299, 10,441 | | A fault: cut-off substations report when they are healed |
| **Relief: median, slowest** | **227, 344** | **193, 276** | **127, 137** | |

So the median is 1.5 times the limit, and the slowest twice. 19 of the 33 trips took at most 200 ms, and all shed 97.8 to 103.3%.
One broke the order, in a top-up 3.4 s after the trip, which I did not trace. An independent checker agreed with the verdict of all 37 records.

| Until 90% were commanded | Computing | Sending and waking | Disk | Stolen | Waiting |
|---|---|---|---|---|---|
| Field machines, before | 14% | 13%, as kernel time | 0% | 2%; 34% on the worst | 71%, for the next sample or the round |
| Field machines, after | 14% | 14% | 0% | 3%; 27% on the worst | 68% |
| The deciding concentrator's main thread, before and after | 43% and 38%, with its sending | | 0% | Not separated | The rest, for reports |
| Its decision thread, in steps of over 1 ms | 32% and 19% | | 0% | Not separated | The rest, for a frame |

Machines mostly waited, so the first change was to the coordination.

| Change | Its own gain at this size |
|---|---|
| [Release an urgent frame at a quorum](frame-release.md) | The median of studies fell from 187 to 175 ms. From the 98% arrival to the release, real runs fell from 20 to 13 ms |
| [Confirm a trip at a failed station by its Mvar](trip-confirmation.md) | Nine such studies took 196 to 213 ms, from 259 to 274. About 15 ms of that is the frame's |
| [A cheaper deciding step](incident-cost.md) | 12 to 7 ms on real processes, from the frame to the round |
| [Sizing a source at a weak bus](bugs/unknown-resistance-missized-source.md) | With ideal relays, 2 of 29 losses with no unit broke, from 15 |

On the same 49 studies, the 41 unit trips took 178 ms at the median and 216 at most, from 187 and 274. One trip got slower, from 196 to 216 ms, and one by 9 ms.

### Against `9bd5127`

| Case | `9bd5127` | `d2e400c` |
|---|---|---|
| Real processes, 2,000 substations | 1,077 of 20,096 relays were armed after 60 s, in its one run | Armed in 14 to 26 s, in 37 runs |
| Real processes, 400 substations on 8 hosts; three alternating pairs of runs, all promises held | 200, 194; 197, 184; 174, 194 | 160, 178; 152, 163; 166, 181 |
| Studies, 2,000 substations, from seeds 956000000, 956100000 and 956200000: unit trips | 14 of 17 broke the order. 205 to 316 ms | None of 90 broke. Median 188; the slowest of each set 207, 215 and 210 |

The earlier build finished only seven studies of each set.

### Studies against real processes

Their medians agree, at 188 and 193 ms, but for different reasons. A study pays about 18 ms for the links' rate, and nothing for computing.
A real run pays no rate, but 5 ms for the plant's fan-out, about 10 for 625 relays on 7 cores, 7 for the decision, and 9 for waking the relays. Only real runs have stalls, which make their tail.

## Past the target

| Push | Where it first breaks |
|---|---|
| A loss of about 2 GW with no unit, at one bus | 7 of 11 studies broke. Four collapse under the oracle too, and one opened feeders in the warm-up. In two, a cut-off relay stayed closed. The other four took 203 to 220 ms. Real runs: 233 and 234 ms, and two of those collapses |
| A second loss 2 s later, on unlimited links | 3 of 7 studies collapsed, and one shed 111%. Each had a loss of that kind |
| 64 kbit/s | 395 to 532 ms. The order broke in 3 of 7 studies before the last changes, and in 1 after |
| Tenfold reports, uneven load ramps, a server of each role lost at the trip | They are part of the scenarios above |
| Basic wiring, before the last changes | Three trips took 267 to 276 ms. Three of four other losses broke, and one collapsed |
| 5,000 substations and 625 units, real processes on the same machines | Under a sixth of the relays were armed after 60 s. One thread of a concentrator and its network tunnel each used a whole core, as did two threads of each coordinator. Readings were 0.7 s late |
| The same in studies, at 256 kbit/s | No relay was armed after 60 s, in 4 of 4. I did not trace that. With unlimited links a study does run |

## What stands in the way

- **The first sample.** 16 of the 33 real trips were decided by a sample later than 21 ms. A trip needs its meter and the flows at its bus, and the phasor filter takes 40 ms to show the whole jump.
- **A trip whose substation fails** needs one whole sample after that jump, so it takes 196 to 213 ms in studies. Deciding sooner shed resistive faults.
- **Stalls.** The trips of 228, 236 and 238 ms had their sample by 24 ms, and their frame only at 111 to 124. A stall takes the quorum, or raises the usual delay.
- **The test's hosts and links.** No run has had a host for each of 2,000 substations, or an enforced link rate.
- **The concentrator's sample** is 12 to 20 ms at p99 in an incident, against a target of 10.
