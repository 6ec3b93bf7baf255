# The whole cluster on two cores

**Problem.** The main job passed on 32 cores and failed on 12 of 12 two-core VMs, with sheds from 70%
to 123% of the deficit. A profile showed both cores busy for more than 3 s after the trip.

Runs below are on two-vCPU AMD EPYC VMs, with the variants alternating on each. The VMs differ in speed
by about a third, so a difference of one or two runs in a row of these tables is noise.

## Where the time goes

A quiet relay sample costs 30 to 40 us, and its arithmetic about 1 us. A process that does nothing but
wake costs 17 us, and a report about 10 us more, because 459 others have evicted its caches and TLB.
That floor is 0.6 cores. In an incident the demand passed two cores. The kernel then shares time
equally, which starves exactly the wrong threads: concentrators, and the relays near the cut.

## Making a wake cheaper

The first guess was that this would be enough. It was not.

| Change | Gain by itself |
|---|---|
| Static relay program | Fleet CPU 0.91-0.96 to 0.88 cores; memory 0.56 to 0.29 MB a relay; armed in 6.5 s, from 8.3-10.6 s. One run. |
| Link-time optimization as well | 0.86 cores. Dropped for its build time. It did find two types with one name. |
| Resident program and heap | Page faults took 0.32 cores in the first 280 ms. Once the rest was fixed, no measurable change in runs held (11 of 12 without). Costs 0.6 MB a relay. Kept, because a trip must not read code from a slow disk. |
| etcd with `GOMAXPROCS=1` | Store 0.25-0.33 to 0.21-0.26 cores |
| etcd heartbeat of 100 ms; slower supervisor polls | Each within noise. With the row above, 0.25 to 0.16 cores on the steadiest VM. |
| Timer slack for gRPC's spinning timer thread | None |
| Replacing that thread | Removes its 0.05 cores |

With all but the last, the main job still failed 12 of 12.

Tracing gRPC's timer thread showed that it sleeps until a wall-clock time. With the clock stepped back
an hour and the store's leader then paused, no table was committed for the rest of the run. The same
run passes with the replacement. Reconnection had the same fault on another thread ([failover.md](failover.md)).

## Waking less

Statuses were then limited to the relays that a cut can reach, and late relays began to read their
samples in batches. Together these held 9 of 12 runs. Each part was then removed or added alone, on
the main job:

| Variant | Runs with every promise held |
|---|---|
| Relays that cannot trip soon read 4 samples a wake; late relays report at 10 Hz | 23 of 24 |
| No batching | 7 of 12 |
| No report throttle | 10 of 12 |
| Short scheduler slices for urgent relays, long ones for others | 11 of 12 |
| All relays at nice 15 | 9 of 12 |

Batching the urgent relays too, two samples a wake, gained nothing. Nor did throttling every report
while a cut is in progress (commit c282a8a): 30 of 32 against 29 of 32. Its first trial seemed to gain,
12 of 12 against 11 of 12, but the feature had not been connected, so that trial measured only noise.

Disk threads began at `SCHED_IDLE`. In those runs views showed healthy feeders as unknown, probably
because openings stayed unsynced, so they now run at nice 5.

## Priorities

The remaining failures broke only the order. In two of three profiled, a kernel thread of the VM held a
core for 30 to 80 ms during the cut. These runs use a shortened `back-to-back-storm.toml`:

| Variant | Held |
|---|---|
| Equal priorities | 9 of 16 |
| Batches of 6 | 9 of 16 |
| Batching relays at nice 8 | 10 of 16 |
| Plant and concentrators at nice -10, all relays at 4 | 13 of 16 |
| The same order without privileges: 0, servers 10, relays 14; small socket buffers | 8 of 16 |
| Plant and concentrators at -10, batching relays at 8 (chosen) | 30 of 32 |

Raising the concentrators had failed earlier, before their traffic was cut: they sent more statuses and
starved the store. One of the two failures in the last row was also a late table. No variant without
privileges gained anything.

## Running the cut's work first

Both cores were still busy for 500 ms after an onset: about 40% relay user time, 25% relay kernel time,
15% syncs and 10% concentrators. Counting held runs was too coarse to compare designs, so a temporary
trace recorded each sample's **lag**: the time until the last relay of a class had processed it. The same
VM could be twice as slow five minutes later, with up to 2.6 s of steal time in a run, so only alternating
runs count.

### Two classes of relay

The 193 relays that a cut can reach are woken first and outrank the other 267. An unprivileged thread
cannot take back a priority, which is why the earlier attempts gained nothing. So a relay has one thread
for each class, and hands its loop from one to the other.

Urgent lag in the 400 ms after each loss of the storm scenario, six runs each:

| Urgent relays and concentrators | Median lag, ms | Worst, ms |
|---|---|---|
| `SCHED_FIFO` (chosen where permitted) | 7 to 8 | 13 to 76 |
| Negative nice values | 7 to 11 | 25 to 118 |
| Unprivileged nice values | 9 to 14 | 35 to 64 |

The difference grows as the VM slows: the real-time median usually stayed near 10 ms where the others passed
100 ms. Concentrators have the relays' real-time priority, not a higher one, so that they queue behind
the relays and read one sample's signals as a batch.

The real-time class moved the failures elsewhere. On slow VMs:

| Symptom | Cause | Change |
|---|---|---|
| No table for up to 10 s | etcd shared the leftover time with 267 runnable deferred relays | Servers at nice -15 |
| A healthy feeder shown as unknown | Probably its opening, unsynced for 2 s | Disk threads 4 nice levels below deferred relays, not 9 |
| Urgent relays sent every report throughout | They never lag, so they saw no overload | The lag is averaged over the host |

These were made together. After them root held 83 of 83 runs, but with views up to 1.4 s old. A
sync sleeps several times, and probably waited for a whole round of deferred relays after each. So disk
threads now outrank those relays. On six VMs in a storm, that alone cut the median time from an opening
to its commit from 150-532 to 57-289 ms, and the oldest view from 1,093 to 737 ms.

Without privileges only ratios of weights are available, within 19 nice levels. The storm with its trips
300 ms apart, each row alternating with 0 / 3 / 7:

| Nice of concentrators / urgent / deferred | Held | 0 / 3 / 7 held |
|---|---|---|
| 0 / 11 / 15 | 3 of 6 | 3 of 6 |
| 0 / 0 / 11 | 3 of 9 | 4 of 9 |
| 0 / 7 / 18 (chosen) | 12 of 12 | 9 of 12 |

Both gaps seem to be needed. On slower VMs the chosen row later held only 11 of 18. A 500 us EEVDF slice
for urgent relays made their worst lag 140 and 181 ms, against 40 and 48 ms, in two runs each.

### Syncs fed on themselves

A sync costs about 1 ms of CPU, mostly in the virtual disk's driver. A cut of 95 feeders caused 100 to
970 of them in 2 s: a late acknowledgement made the next neighbour write, which made acknowledgements
later. With a first form of the changes in [event-log.md](event-log.md), and lower weights for disk threads, it caused 95
to 312. A whole run's syncs on an idle VM fell from about 1,000 to 350.

### Each smaller change

| Change | Gain by itself |
|---|---|
| Batching reports and deferred samples, with nothing dropped | Relays 0.77-0.98 to 0.65-0.81 cores; storm held 6 of 6, against 4 of 6 |
| Linking the relay at a fixed address | 15% of an urgent relay's time in an incident, and 10% when quiet. Half of the relays of each run had each build: 81, 63 and 74 us against 96, 74 and 87. Presumably the processes share branch history. It costs the randomization of the code's address. |
| Mapping the program with huge pages (commit 7ec44a0) | None, by the same method: 75, 64 and 69 us against 71, 64 and 67. Removed. The guess came from TLB misses, and from the kernel's memory monitor, which took 47 ms of CPU during one cut, walking page tables. |
| Urgent relays read two samples a wake under overload | None: worst deferred lag 125-577 ms against 150-597 ms. Not kept. |
| Polling a late relay every 100 ms instead of every sample | None: 15 of 18 against 14 of 18. Not kept. |
| Creating a relay's database without a journal file | Fewer syncs at the first start; the effect on arming was within noise |

## What is left

Two losses 300 ms apart in a storm still saturate a slow 2-core VM. Deferred relays then run up to
800 ms late and lose samples, and concentrators send four times as many statuses to punctual relays, for
a reason that was not found. The real-time class protects the cut from that; nice values do not.

On the final build root held 54 of 54 runs of the main job and the storm, and an unprivileged user 49 of
54. Before disk threads were moved ahead of deferred relays, that user held 50 of 51, on other VMs. The
move may have cost some order without privileges; 12 alternating runs of each showed no difference (2 broken
in each). In all five failures the kernel's memory monitor used 2.3 to 4.5 s of CPU, against about 1 s in
most earlier runs. Nor is it shown that the unprivileged case gained at all: alternating on the storm,
commit 3f49e2a held 18 of 18 and 558ffcc 17 of 18.
