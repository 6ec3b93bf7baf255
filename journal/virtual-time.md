# Running the fleet in virtual time

## Problem

A real run takes its scenario's duration and a whole machine, and never repeats. Tuning needs thousands
of scenarios and a failure that replays. The simulator must also not flatter the system.

## Design

One `Director` conducts both runners, so selectors, overlapping faults, the operator client and the
record cannot differ between them. The study replaces only the drivers.

- Messages are shared pointers, with no serialization or MAC, and a 64-byte checksum stands in for
  Ed25519. The size limit is still checked on every message.
- Arrival times are rounded up to 250 us, so a fan-out is a few scheduler tasks, not one for each relay.
- A storm is a factor on each report's service time, not ten copies.
- A store request that timed out applies later with probability 0.3, because that is the outcome that
  fencing must survive.

## What the first model got wrong

**Computation took no time.** Every relay handled a sample 0.5 to 2.5 ms after it. The main scenario
held in a study, and failed with real processes on 4 cores, where sample to command took 15 ms at p50 and
70 to 150 ms at p99. `max_relay_lag_ms` now delays each of 16 groups of relays by a new draw at each sample.
At 30 ms, the policy of that day shed 108.6% in the main scenario, and 97.2% without the lag. Only samples
lag; messages to a relay do not, so an overloaded host is still worse than any study.

**The log was read too soon.** A relay restarted by the final heal opened 150 to 200 ms later, after the
log had been exported as complete. The export now starts 1 s after the heal.

**A shared queue does not starve at this fleet's size.** A tenfold storm is 77,000 reports a second for
each concentrator, against a modelled capacity of 500,000. `scenarios/naive/shared-queue.toml` therefore
lowers the capacity to 20,000, for both the naive and the real design. The naive queue is unbounded, so its
delay grows by 0.74 s each second and tables expire after about 38 s.

## Speed

The first version studied `scenarios/largest-unit-trip.toml` (16 s, 460 relays) in 2.7 s. The drivers were
a few percent of the profile, so the work was in node logic. The machine was shared: one binary ranged from
0.7 to 3.8 s, and only comparisons made in the same minute mean anything.

| Change, by itself | Result | Kept |
|---|---|---|
| `-O3` and link-time optimization | 8 scenarios: 18.9 and 20.2 s of CPU before, 18.7 and 17.5 s after | No: near the noise, and slower to build |
| Covariance in one row pass, with symmetry in place of a transpose | 14.9% of the profile before, 13.2% after | Yes |
| Huge pages for `malloc` | 2.4 to 3.4 s before, 2.9 to 4.6 s after | No |
| Prefetch the next hypothesis | Median of 16 shuffled runs: 1.08 s before, 1.05 s after | Yes |
| Prefetch the relay's, protection's and estimator's state | 1.05 s before, 0.89 s after | Yes |
| Also prefetch the disturbance and the next relay's driver | 0.89 s before, 0.91 s after | No |

Two wrong guesses. The Kalman filter looked bound by arithmetic, but 63% of the samples in its caller were
on the first load of a hypothesis: 460 relays with several 2 kB hypotheses each do not fit a 1 MB cache, so
each is fetched again at every sample. And the last row first appeared to gain 30%. The variants had been
started together in a fixed order, and reversing that order reversed the result.

What remains is spread over the first touch of each object. Giving one relay several samples in a row would
keep it in cache, but would reorder samples against messages, so it was not tried.

## A second attempt at speed

The aim was twice the throughput of a sweep. It was **missed**, and nothing below was kept for it. Each row is
the CPU time of four `stress` scenarios on one thread, summed over 3 or 4 rounds in which both variants started
together, in shuffled order, on a busy 32-core machine. One binary varied by up to 40% between rounds.

| Change, by itself | CPU s, before and after | Why it is not in the code |
|---|---|---|
| Huge pages for `malloc` | 26.7, 26.7 | No gain |
| mimalloc | 26.7, 27.1 | No gain |
| `-O3` and link-time optimization | 29.1, 21.4; repeated: 30.9, 27.7 | The gain did not repeat, and every test would link slowly |
| AVX-512 on top of that | 21.4, 23.4 | No gain, so arithmetic was not the limit |
| One hypothesis only, from 1 s after a loss | 30.9, 18.2 | An upper bound: it discards the posterior's tails |
| Settled samples filtered in batches of ten | 57.6, 46.7 | The estimator was then rewritten |
| The same batches in the rewritten estimator | 37.8, 34.2 | Too little for a second path through the estimator |
| Link-time optimization and AVX2, rewritten estimator | 57.7, 50.0 | It does not run on every x86-64 processor |

The plant's noise draws, the scheduler and table building were the first suspects. None reached 1% of the
profile. The hypothesis bank took 42%, two thirds of that in the nine quiet seconds after each cut.

## A third attempt: prefetching the next relay

Speed had fallen from 15 to 20 times real time to 12 or 13. No function took over 5.2% of the profile, and in
most of the largest, over half of the samples were on one to three loads. A hypothesis is now 5 kB, and a relay
reaches it through a chain of five pointers, each of which misses the cache.

`PrefetchList` records the memory that a relay prefetches for one sample. The study then loads that list while the
relay before it runs. Records are identical.

| Change | CPU s for `sweep --count 3 --jobs 1 --seed 100`, three runs |
|---|---|
| None | 14.49, 14.50, 14.50 |
| The list, five more objects in it, and a simpler `count_synced_movements` | 11.84, 11.86, 11.88 |
| Also `GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.arena_max=1:glibc.malloc.top_pad=67108864` | 10.80, 10.81, 10.83 |

The parts of the second row were not timed separately; `count_synced_movements` had 2.4% of the profile. The last
row needs one process for each core, because threads would contend for the one arena, so it is not a default.

The first version gained nothing: g++ deleted the function, since a prefetch has no visible effect. The next seemed
to gain 14% in one comparison and to lose 8% in another. **Running all nine processes at once on one core** gave
the table above, repeatable to 0.3% on a busy machine, because every variant then has the same neighbours. It also
evicts more of the cache than a dedicated core does. The same noise may have hidden the gain of huge pages earlier.

The prefetch loop is now the largest entry, at 13%, so the next gain needs a smaller hypothesis.

## What a study costs without the estimator

With `--scheme fixed_stages` on the AC plant, 20 `protection` scenarios (526 s) took 10.9 s of one core of a loaded machine: 48 times
real time, or 0.9 us for each relay sample. With the old estimator, everything outside it and its allocations was about a tenth.

| Part, by `perf` | Share |
|---|---|
| Relay: node, log, fixed stages | 24% |
| Virtual bus, network and scheduler | 18% |
| Allocation and protobuf | 19% |
| Plant | 12% |
| Concentrator | 11% |
| Coordinator, of which the API is 0.4% | 8% |
| Verdict | under 0.4% |

The guess was that JSON polling and the scheduler would stand out. No function passes 6.5%, and that one is the prefetch loop.
Two changes were timed beside the unchanged program, four times each on 10 scenarios:

| Variant | CPU seconds |
|---|---|
| Unchanged | 4.2, 4.7, 4.8, 4.9 |
| No prefetch of the next relay | 4.3, 4.5, 4.7, 4.8 |
| mimalloc preloaded | 4.0, 4.3, 4.4, 5.1 |

Neither differs by more than the noise, so neither was kept.

## After the measured decision

The goal was a third of `c057425`'s cost, or 0.86 core-seconds for a `protection` scenario. It was **missed**: a scenario costs 1.4 to 1.9 times that release's.
These are core-seconds for `sweep --count 4 --jobs 1`, with all three programs running at once on a busy AMD EPYC VM. The last two columns also differ in the decision.

| First seed | `c057425` | `9bd5127` | `0dc885e` |
|---|---|---|---|
| 906100000 | 10.4 | 19.5 | 14.4 |
| 906100010 | 10.5 | 26.6 | 20.3 |
| 906100020 | 10.7 | 31.4 | 17.1 |

With all 32 cores of another machine busy, `c778d18` cost 1.6 to 2.5 times as much as that release: see [performance.md](../docs/performance.md#the-cost-of-a-sweep).

A sweep's threads wait for nothing, and each takes the next seed, so its tail is one scenario. All of the time is computation:

| Part, by `perf`, before the last row of the next table | Share |
|---|---|
| Training: three builds for each scenario, on average | 31% |
| Compressing, hashing and parsing the models | 14% |
| Relays' samples, of which loss filters have 7% | 17% |
| Concentrators | 13% |
| Frames of reports | 7% |
| Relays' other messages | 5% |
| Plant | 2% |

**The limit.** Models alone take about 1.9 core-seconds, which is twice the goal. Their largest part, the AC solver, already uses 16 lanes, and we count it within a factor of 3 of the vector units' rate.
The goal needs fewer trials or fewer builds, and each changes the decision.

| Change | Gain by itself | Kept |
|---|---|---|
| mimalloc | 23.5 to 23.0 s for two scenarios | Yes, for the next row |
| Its huge pages | 23.0 to 19.7 s | Yes |
| It keeps freed pages | 6.3 to 6.1 s for one scenario, which is within the noise | Yes |
| The decision's state and traces join the prefetch list; the latched position is cached | Ten functions fell from 15% of the profile to 4%, with the huge pages | Yes |
| Bit fields are coded a word at a time | Writing tables fell from 2.4% of the profile to 1.3% | Yes |
| AVX-512 for the loss filter, with a vectorized transition | `blackout`: 17% slower, because g++ shuffled the rows; 2 to 3% faster once it did not | No |
| Half of each symmetric matrix in training; no clearing of unused buffers | 3% by the profile. Whole runs moved by -15 to +9% | Yes |

The kept changes left the results of four scenarios of three profiles, and the records of two more, identical.

**Not built: models that train when a relay first reads them.** Most later models are never read, so this would save about a third. But a model's size decides its transfer, and its failed trials decide
its sources. A study would have to guess both, and would no longer run what a deployment runs.
