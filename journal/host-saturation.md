# A relay host in the half second after a trip

**Problem.** With 50,000 relays on 50 hosts, the first round's commands spread over 100 ms, and order broke in 5 of 6 trips.
Coordinators dropped datagrams.

**Method.** One shared 32-core AMD EPYC VM ran 5,000 relays as five hosts of 3 cores, with 10 ms to the servers through a
tunnel in user space, under `perf`. Its speed changed by up to a factor of 2 between runs, so only comparisons inside one run
isolate a change. Nothing here was run on several machines.

## Where the time went

We expected signature scoring by every relay. It was 7 to 8% of the host's time after the loss, and syncs were under 2%. The host
was saturated by wakes, and by three bursts that all of its relays had at once:

| Burst | Cost for 1,000 relays |
|---|---|
| Verifying and parsing a [second model](first-model.md), which arrived with the trip | 0.4 s of CPU |
| Verifying a table, because slices left in host order | 0.1 s within 60 ms |
| Prefaulting 1 MB in each relay that the shed made urgent | About 40 ms |

## Roofline

A wake of an empty process costs 14 us, and a table's signature 110 us each 0.8 s. With a wake at each sample, 1,000 relays
need 0.84 cores before any work. The only large gain is to wake less: at every second sample the floor is 0.49 cores.
Relays now take 0.65 to 0.78 cores over a run with a trip, and their bus nodes 0.17 to 0.22 (four runs, a tenth of the relays
failing at the loss). The first run had 1.56 and 0.61, at a slower hour. Datagrams and bytes were not measured again.

## What each change gained

| Change | Gain by itself |
|---|---|
| Relays that no bus reading needs take two samples a wake | Quiet hosts in one run: 1.04, 1.08 and 1.11 cores, against 1.23 and 1.29. We expected 40%. But the other hosts lagged, so their deferred relays probably read four already. |
| A round wakes only the ranks that it includes | 212 and 214 ms of CPU in the round's 100 ms, against 236 on a host that woke all urgent relays |
| Pairs continue while a substation logs, and for deferred relays in a disturbance; no prefaulting in an incident | The host was saturated for 400 ms after the round, and then not at all but for a table. Median opening to commit 208 to 59 ms. Separate runs. |
| Slices alternate between hosts | The 60 ms of saturation for each table is gone. The busiest 40 ms in the 2 s after the loss used 62%. Separate runs. |
| Voters wake first; log records and acknowledgements wait for the next wake; no model is read while a loss is sized | Not measured alone |
| Reports are polled every 1 to 2 ms while relays vote, less often with many concentrators | Not measured alone; 3 ms by calculation. A fixed period would have tripled a large fleet's datagrams at the worst time. |
| `std::ranges::copy` of characters was a byte loop in GCC 12 | Sealing fell from 7% of a core to under 1% in the plant at 50,000 relays |
| The leader signs on another thread, and messages are parsed into an arena | Signing was 0.15 to 0.27 of that thread's 0.69 to 0.89 cores, and allocation about 0.07. The gain was not measured alone. |

With all of them, a round's 620 to 670 commands took 2 to 4 ms at the median and 5 to 7.5 ms in all, in four trips.
Before, 440 took 14.5 ms and the rest followed for 70 ms, in one trip. Console refresh was 14 ms at the median and 87 ms at p99.

That overstates the gain, because the first run had a slow machine, a profiler and a new model. The only back-to-back pair, on
one unit trip without a profiler, shows less:

| | Relay cores for 1,000 | Bus nodes | First command, ms | Spread p50 / p99 | Relief | Opening to commit p50 / p99 |
|---|---|---|---|---|---|---|
| `4946205` | 1.03 | 0.24 | 75 | 4 / 7 | 159 | 166 / 328 |
| `a6487db`, which also has a new decision | 0.79 | 0.23 | 70 | 4 / 7 | 152 | 86 / 182 |

So an unsaturated host gains headroom, but no shorter spread. One trip each of `relief_blackout`, `relief_second` and
`relief_lossy` held every promise with 1,600 relays, enough for some to read pairs.

The first form of pairs stopped them while any opening of the substation was unacknowledged, which is every substation after
a shed. A relay now reads its acknowledgements before the first sample of a pair instead.

Not built: one signature check for a whole host. It would save a sixth of the relays' time, and end each relay's own check.

## 460 relays on 2 cores

Both builds ran at the same time on separate cores, on seeds 95000021 to 95000026. The new one includes the first model's fix.

| | Broken, before | After | Opening to commit p50 / p99, ms, before | After |
|---|---|---|---|---|
| Root | 4 of 6 | 0 of 6 | 141 / 314 | 69 / 211 |
| Without privileges | 0 of 6 | 0 of 6 | 220 / 445 | 104 / 196 |

At `a6487db`, on seeds from 96000000, 11 runs as root and 13 without privileges held, with a p99 of 202 and 160 ms.
Four more did not start, because 14 clusters at once reached the machine's limit on threads.

## The servers at 50,000

Real servers and the real plant ran with ten stand-in processes, each of which drove 5,000 `Relay` objects on one thread.

- With 25 such hosts and 16 concentrators, the machine was too slow to arm.
- With one tunnel for the whole fleet, the tunnel saturated. Concentrators then resent tables, which adds to such an overload.
  Resends have no rate limit; that was not changed.
- Without the tunnel, a concentrator's main thread used 47% of a core for a shard of 12,500, and the plant 47%. All 11,820
  openings were committed within 450 ms of the loss. Order broke by 23 ms, with commands spread over 96 ms. We attribute that to the
  stand-ins, which read a round only in their serial pass over a sample. This run cannot show that.

A concentrator still builds its whole summary in one timer call, which took most of a sample period at that shard size.

## Order on two cores: still open

`zomara bench` ran on two cores of a machine whose other cores were overloaded. With 460 relays, seeds from 97000000, the first 12 runs held, and 3 of the
next 6 broke. The nodes need 1.5 cores. Models that take 2 s to build took 12 to 29 s in the two runs that broke the order, and commits stopped for up to 4 s, so the
cores supplied far less than that. With 900 relays, 4 of 8 broke and the ninth did not start. The one broken order, seed 97000105, was in top-ups 7 s after the loss,
while three coordinators built models: rounds skipped 11 healthy ranks.

A concentrator cannot tell reports that are 130 ms late from a crash. If it waited, 46 relays that crash at the trip would delay the whole shed, and a relay that
gets no CPU cannot open in any case. Rounds now include a relay whose reports alone are late: [late-reports.md](bugs/late-reports.md).
