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

## What is left

Both cores are still busy for 500 ms after an onset: about 40% relay user time, mostly the estimator,
25% relay kernel time, 15% syncs and 10% concentrators. Some 300 relays that the cut cannot reach run
the whole estimator, which is the largest remaining waste.
