# A seed gives the same study on every processor and protocol

## The processor

**Problem.** The known failure `small-loss-at-manual-step` showed on an AMD EPYC and not on an Intel Xeon.

| Suspect | Test | Result |
|---|---|---|
| The vector width of `simd.hpp` (the first guess) | 4, 8 and 16 lanes | Identical records |
| glibc's functions that select FMA at run time | That file, with FMA and AVX2 masked by `GLIBC_TUNABLES` | Identical records |
| Eigen's blocking of products by the cache size | Not isolated | Turned off with `EIGEN_NO_CPUID` |
| Approximate instructions | Disassembly | Ten `rsqrtps`, all in `fit_signature` |

Eigen's `cwiseSqrt` of floats refines `rsqrtps`, whose result the instruction set leaves to the vendor. With only that file rebuilt with
`EIGEN_FAST_MATH=0`, the same Xeon shed 0 MW in place of 11.4 MW. So the last bit of a signature decides that study. No AMD machine was
available to compare the records after the fix.

`Study.Reproducibility` compares the three widths, and fails if the program contains an approximate instruction or Eigen's cache query.
glibc does not promise equal results with and without FMA, so the documentation claims only processors that have it.

## The protocol

**Problem.** Every latency came from one sequence, and time 0 was whenever the relays were armed: 3.38 to 6.88 s after the plant's start in the
328 scenario files. One more message moved time 0, and with it the noise at every event ([noise-hides-known-failures.md](bugs/noise-hides-known-failures.md)).

**Fix.** Each node, link and type of message has its own stream, and time 0 is at `warm_up_s`. The default is 5.08 s, the commonest value
and seed 1's. Every other file states the value that it had, so its plant is the same bit for bit until a breaker opens.

| Option | Result |
|---|---|
| One warm-up for every file | Rejected: it gives three quarters of the files other noise, which amounts to new seeds |
| The old shared sequence until time 0 | Rejected: a protocol change would still move the first model's inputs, and could arm the relays too late |
| Models built in the warm-up take their least latency, 1.2 s | 29 files were armed after their `warm_up_s`, and 4 broke |
| They take no time (chosen) | None was late, and 3 broke |

A wrong guess: that the least latency could never arm the relays later than a random one had.

The three are real faults. With the events shifted in steps of 0.1 s:

| Scenario | Broken of 10 before | After | Cause |
|---|---|---|---|
| `loss-overloads-lines` | 3 | 3 | A cut-off relay at rank 108 oversizes the loss from one bus, and the cut ends at rank 90 |
| `trip-in-fault-leaves-relay-closed` | 1 | 2 | A cut-off relay within the first 60% stays closed after a trip in a sag |
| `small-loss-after-fault` | 1 | 1 | A fault's swings hide 12 MW; when it held, the shed came after 7.3 s |

None has a small fix, so each is now a known failure with its seed and times unchanged. Four known failures no longer showed as written. They were
shifted to the first time at which they do: `trip-before-the-first-model` by 0.1 s, `servers-stop-while-awaiting-relays` by 0.3 s,
`severely-overloaded-relay-hosts` by 0.4 s and `small-loss-at-manual-step` by 0.7 s.

The same seeds, from 1, at `c057425d` and with the new streams:

| Profile | Scenarios | Broken before | After | Absolute shed error, p50 and p90, before | After |
|---|---|---|---|---|---|
| `protection` | 160 | 1 (seed 132) | 1 (seed 132) | 1.6, 5.9% | 1.6, 6.3% |
| `blackout` | 40 | 0 | 0 | 1.6, 3.9% | 2.1, 5.8% |

Median relief for the 14 large trips of `protection` was 158 ms with both.
