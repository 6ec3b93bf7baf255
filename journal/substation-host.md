# The cost of a substation's host

**Problem.** With one host for each substation, 400 hosts needed 23.3 cores for their 800 bus nodes, and 8.5 for their 3,983 relays.
A relay took 2.45 MB, against 1.80 MB at `c057425`. The goals were 0.5 cores for 1,000 relays, and half of that release's memory.

**Method.** Zomara's 460 relays ran on 40 hosts, as processes on 4 cores of a shared AMD EPYC VM whose other 28 cores were busy. The plant and the servers had
four more hosts. Figures are from `schedstat` and `smaps_rollup` over 5 quiet seconds. The machine's speed moves by 20% between runs.

## Where the time went

A bus node woke 362 times a second, and a wake cost 35 us. No function of its own had over 3% of that. The rest was the switch of
address space and the misses that follow it.

| Thread | Wakes a second, before | After, on an idle host |
|---|---|---|
| Polls for reports | 100 | 25 |
| Polls for other messages | 100 | 0: the same thread |
| Samples and clock exchanges | 70 | 70 |
| Timeouts: commands, unit commands, inbound bundles | 80 | 4 |

## Roofline

Each lane must receive every sample, one lane must send each sample's frames, and each relay must wake. With clock exchanges that is 190 wakes a second
for the bus nodes and 500 for ten relays. At the 14 us of an [empty process](relay-cost.md), that is 0.97 cores for 1,000 relays, of which the relays have 0.7.
A table's signature adds 0.14. **So 0.5 is below the floor of one process for each relay**, unless nearly all relays read two samples a wake. On Zomara every
substation is its bus's only one, and none does.

## What each change gained

| Change | Gain by itself |
|---|---|
| Polls follow the samples' phase, the lanes take turns, and no thread has a short timeout. A small host has one wake group, and the second lane's copy of a sample wakes nobody | 362 to 151-177 wakes a second; 1.12 to 0.77-0.84 cores for 89 bus nodes, of which 9 had no relay. These four were not timed separately |
| A map of nodes spans only its lowest to its highest index | 0.33 MB for each bus node here. It grew with the fleet's size |
| No session between a host's two bus nodes, whose indexes are 1,000 apart | 0.95 MB for each, by its mappings |
| Static bus node | Not timed alone |
| Models are mapped from the host's file; no prefaulted heap; free pages are returned every 5 s; only pages in use are locked | 2.45 to 0.55 MB for each relay. Not measured separately. By size, the prefaulted heap was 0.8 MB, a model and its two copies 0.7, and locked stack and data 0.15 |

The polls do not reach 25 a second here, but 70 to 90. All 460 relays wake at once on 4 cores, so most have not reported after 1.5 ms.

**Costs.** A stopped lane delays one sample's reports by 20 ms. A cut-off relay now takes page faults for its filter, about 130 for 120 tracks.
On an overloaded host that ran filters throughout, faults and their system calls took 7% of the relays' time.

## Against `c057425`

Three runs of each build, alternately, with no fault injection. Cores and memory include supervisors, bus nodes and meters, and memory includes page tables.

| Layout | Build | Cores for 1,000 relays | Of which relays | A relay's PSS, MB | All relay hosts, MB |
|---|---|---|---|---|---|
| 460 relays, 40 hosts | `c057425` | 3.65, 3.40, 3.84 | 1.38, 1.32, 1.38 | 1.78, 1.81, 1.80 | 1,151, 1,163, 1,159 |
| | `0dc885e` | 2.89, 3.05, 3.09 | 1.52, 1.54, 1.57 | 0.63, 0.66, 0.67 | 502, 516, 517 |
| 1,500 relays, one host | `c057425` | 1.05, 1.05, 1.14 | 0.82, 0.81, 0.87 | 1.78, 1.78, 1.80 | 2,813, 2,814, 2,838 |
| | `0dc885e` | 1.27, 1.15, 1.21 | 0.93, 0.86, 0.91 | 0.53, 0.49, 0.49 | 985, 921, 935 |

A relay takes 5 to 17% more time than in that release, which had no backup trip. In a profile, a third of a relay's time is the switch and the system call, and a
tenth the signature. The rest is the first touch of dozens of pages.

## Not kept

- **Prefetching at each wake** the daemon, the decision, the substation's readings and the queues. With half of one host's relays doing it, they took 0.555 cores against 0.573,
  and 0.325 against 0.333. We expected 12%.

## Not built

- **The last relay wakes the gateway.** It needs a shared count that crashed and deferred relays keep right.
- **A poll delay that adapts to the host's lag.** It would save about 0.1 of 1.45 cores here, and nothing on a real host of ten relays.
- **One process, or one signature check, for a substation.** Either ends the independence of its relays.

## Two cores

The first 8 runs of `zomara bench` on 2 cores shed 126, 142 and 203% for a metered trip, although the studies of two of them were within 2%. We expected late meters, or
the new polls. A log of the estimator's steps showed neither: see [the first loads](bugs/first-loads-taken-for-losses.md).

Views then showed whole substations as unknown. We blamed the distribution of a new model. A profile by second showed up to 100 deferred relays running loss filters
for 14 s after the shed, at a quarter of all relays' time. A starved relay skips samples, the gap ends in a jump, and a filter for a jump after a gap has up to 500
tracks. That starves the next relay. No rule may size such a loss, so the filter no longer starts.

One run in 20 still showed a whole substation as unknown for 1 s, each time just after a new model. Its lead relays run in real time, so a lack of processor time could not explain that.
`ps -o wchan` showed up to 103 real-time relays blocked in `unlink` and `open`. Every relay removed the old model and polled for the new one in one directory, whose lock
passes in order through relays that get no processor. Claims and an index are now in shared memory, and each relay writes only to its own directory.

With two losses 2 s apart, 7 of 10 runs then broke, six because a table disarmed healthy deferred relays. A late relay reads its old samples before the summary that is waiting,
so we suspected that each started a filter for the real loss. It now decides nothing alone on a backlog that precedes an unread summary, and no run has shown that failure since.

| 460 relays on 2 cores | Build | Runs | Broken |
|---|---|---|---|
| `relief`, as root | Before the first loads' fix | 8 | 4 |
| | With it | 12 | 2 |
| | Also no filter after a pause | 30 | 2, of which 1 on an unstable grid |
| | Also the model index (`0dc885e`) | 30 | 1, on an unstable grid |
| `relief_second`, as root | `fe5b364` | 10 | 7 |
| | `42f5c3a` | 18 | 1 |
| `relief`, unprivileged | `fe5b364` | 10 | 3 |
| | `42f5c3a` | 10 | 3 |

The unstable grids, seeds 906003001 and 906005028, swing apart during the 9 to 11 s that the relays take to arm. A study with such a warm-up breaks too.

**What remains.** In the last four failures no table was committed for 2.1 to 2.4 s, about when a new model is distributed. In the one whose log we read, the leader resigned for want of summaries.
The cause was not found. Each relay still hashes and parses 280 kB for a new model, and three coordinators build it on the same two cores.
