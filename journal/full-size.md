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
one at 4.1 s at 2,900 MW, so the estimate itself is wrong. The cause was not traced. Twenty losses of 300 to 1,100 MW on a lattice of 400 buses were shed by at most 111%, so there is no quick test yet.

## What stands in the way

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
