# The log and the store on a saturated host

## Problem

Opening to commit missed its p99 of 250 ms: 283 ms in `relief_second` on 4 cores, and far more on 2. In the
worst runs on 4 cores a whole cut was late, so the neighbours' timers were not the cause. On 2 cores,
`zomara bench --profile protection --count 1 --seed 921193` had once committed no table for 5.4 s.

All runs below are as root on AMD EPYC virtual machines, with the variants alternating and a temporary
trace of each stage. One machine's speed changed by a factor of 2 within minutes.

## Causes

The first guess was the file system's journal. These disks have none, and a relay's sync costs 0.3 ms of
CPU. Every stage was waiting for a core.

| Cause | Change | Gain by itself, on 2 cores |
|---|---|---|
| No relay may log before the plant has saved the breaker's count, and that thread ran at the default priority | It has the servers' priority | Median arrival of a record in `relief_second`: 508 and 360 ms on two machines, to 117 and 151 |
| A tripped relay was demoted after 300 ms, even with its record unsent | It stays urgent while it logs | Seed 921193, one run on each machine: 437 and 1,472 ms, to 128 and 73. Unclear in `relief_second` |
| With injected jitter, each concentrator woke 2,000 to 3,000 times a second in the real-time class, for the arrival and the release of each datagram. That class then left the store almost nothing | While datagrams are delayed, the loop runs every 2.5 ms | Seed 921193 held 6 of 6, against 2 of 6 |
| A slow request made each coordinator probe every member each 50 ms, and supervisors polled at 25 ms during an election | A probe follows only a failure; those polls are 250 ms apart | Runs of that seed with a table gap: 4 of 12, from 6 of 12, which is within noise |

The gap of about 5 s suggested a timeout or a false store election. The store's term did not change in any
traced run that failed.

## Not adopted

| Variant | Result |
|---|---|
| Servers and disk threads in the real-time class | Median commit 126 to 182 ms on seed 921193, from 541 to 2,736. But 2 of 6 runs left a healthy feeder unarmed, and a restarting etcd would share the trip path's priority |
| Only disk threads in that class | p99 in `relief_second` 674 and 512 ms, from 810 and 797. On a slower machine 3 of 5 runs had a table gap, against none |
| Nice -20 for servers, -12 for disk threads and 5 for deferred relays | The last column below. It halves two medians, slows seed 921193, and meets no further target |

## Result

Opening to commit, median / p99 in ms, on three 4-core and four 2-core machines. Every run held every promise.

| Cores and profile | Runs of each | `eb5ae1d`, before | `a597a44` | With the other nice values |
|---|---|---|---|---|
| 4, `relief_second` | 9 | 49 / 186 | 51 / 179 | 48 / 176 |
| 4, `relief_storm` | 9 | 40 / 153 | 39 / 157 | 40 / 165 |
| 2, `relief_second` | 12 | Not run | 349 / 1,168 | 191 / 706 |
| 2, `relief_storm` | 12 | Not run | 364 / 787 | 177 / 707 |
| 2, seed 921193 | 12 | Not run | 374 / 1,116 | 574 / 1,286 |

Before the 2.5 ms period, that seed broke a promise in 21 of 24 runs on three other machines.

These 4-core machines met the target before the changes too, so **they show no gain**: the 283 ms needs a
machine that saturates. **Two cores still miss the target**, and that for views (p99 460 to 490 ms). The
real-time class takes half or more of both cores during a cut, and the log comes after it by design.
