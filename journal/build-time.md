# Build and CI time

**Problem.** The first build took 10 minutes on 2 cores, and CI 22 minutes on 32.

A typical file spent a third to a half of its compile time in the same standard, protobuf and
GoogleMock headers. CPU-seconds for five files of each directory, on a busy machine:

| Directory | Plain | Precompiled header | clang-tidy |
|---|---|---|---|
| `src/protection` | 13.2 | 6.6 | 45.9 |
| `src/coordinator` | 21.2 | 14.3 | 57.7 |
| `tests/coordinator` | 37.3 | 26.8 | 74.3 |

Compiling that header takes 10 to 14 s, so one for each of 45 libraries would cost more than it
saves. All libraries share one, and all tests another. A clean build of `relay_test` went from 240 to
162 CPU-seconds, both headers included. clang-tidy cannot read them, so it has its own preset, which
also still finds a missing `#include`. Unity builds were not tried: files reuse names in anonymous
namespaces.

CI ran its steps one after another, and the longest test under AddressSanitizer left 31 cores idle
for minutes. Lint and the release build now run beside the sanitizer builds and their unit tests.
Real-time tests still never run beside a build, and they are half of what remains.

One run of the new script, beside a sweep at idle priority, spent 490 s on lint, builds and sanitized
unit tests, about 350 s in `./test`, 53 s on the package and 193 s on sanitized real-time tests. That is
18 minutes, against an aim of 15. It stopped at two console tests that still expected four interlocks and
a 12 s retry, so the last two steps were timed separately. `./demo` on 2 cores of a busy machine still took
10 minutes, packages included, for a larger program.

## Signatures under the sanitizers

One set of signatures takes 1.5 s in a release build and 17 s under AddressSanitizer. Each of over 100
scenario tests builds several sets, which would have added about 5,000 CPU-seconds.

| `src/model/ac` and `training` | One set | `largest-unit-trip.toml` |
|---|---|---|
| Instrumented, `-Og` | 17.1 s | Not measured |
| Instrumented, `-O2` | 14.6 s | 49 s |
| Not instrumented, `-O2`, with Eigen's and libstdc++'s assertions | 2.4 s | 14 s |

The first guess, that Eigen was slow because `-Og` inlines little, was wrong: the profile is flat, and the
cost is the check of each load. g++ 12 also crashed at `-O2` until those libraries stopped using the header
precompiled at `-Og`. Running only a few scenarios instead would have left the rare paths of relays and
concentrators unchecked, and those read the network, so the third row is the default.
`-DZOMARA_SANITIZE_SOLVERS=ON` gives the first. Eigen picks another allocator in instrumented files, so the
two libraries select that one explicitly.

The store's 23 real-time tests wait on mostly idle processes, at addresses of their own. Four at a time
they take 28 s, against a sum of 104 s, and CI runs them in three builds. Tests of relay fleets still run alone.

## CI at 62 minutes

CI took 62 minutes on 32 cores, and the aim was 35. Over 27 of them were real-time and browser tests, nearly all one at a time.

`scripts/run-real-time-tests` gives each such test its own cores and network namespace: 8 cores in the release build, and 16 under a sanitizer, or 4 for the store's tests.
With 4 for all, two small fleets under ThreadSanitizer did not start in 180 s, while the host also took up to 42% of the virtual machine's time.
At 40 to 60% of such steal time, 6 of 17 browser test files failed. They passed with the same groups at under 10%, and in a burst of 30 to 50% for 15 s.
The two sanitizers' runs had overlapped on the same cores. CTest's resource groups were not used, because CMake 3.25 has no launcher that could apply them.

Lint and the release build run at the lowest priority beside the sanitized tests, and the slowest studies start first. Running ThreadSanitizer's unit tests in that
phase too made one fail ([note](bugs/abort-test-counted-real-time.md)), so they follow it.

**The aim is missed, and processor time is what remains.** A typical study takes 35 core-seconds under AddressSanitizer, against 4 in the release build, and there are about 500.
clang-tidy reads 979 files. Sweeps of every profile in both wirings add about 5 minutes.

A profile of the sanitized studies showed 40% in the kernel, in TLB flushes and page-table locks. The allocator returned memory that the 32 training threads then faulted in again.
System time of `largest-unit-trip`, beside 32 other studies:

| Setting | Seconds |
|---|---|
| Default | 19, 20, 85 |
| 4 cores, so 4 threads | 5, 5 |
| `allocator_release_to_os_interval_ms=-1`, which is chosen | 5, 6, 7 |

## CI at 47 minutes

Processor time was still the limit: about 19,000 core-seconds of tests under AddressSanitizer, 13,000 of clang-tidy, 11,600 of release
studies and sweeps, and three builds. The figures below are processor times of samples, on a machine that was oversubscribed.

**clang-tidy spent three quarters of its time in system headers**, whose findings it discards. Release 22, which Debian 12 also has, skips them:

| File | Release 14 | Release 22 |
|---|---|---|
| `src/coordinator/node/leader.cpp` | 23.0 s | 5.6 s |
| `tests/coordinator/node/table_test.cpp` | 29.9 s | 8.1 s |

It runs the same 80 checks, and found 26 more cases for them in 979 files. Its 46 newer checks were not tried.
Dropping the two slowest checks would have saved only a quarter.

**The first guess for the sanitized studies was the training, and it was wrong.** Training is half of a release study, but its libraries are not
instrumented, so it is 13% of a typical sanitized one, and 1.5% of a blackout. The relays' track filter took 24% and 84%: a check of each
row keeps a loop from being vectorized. Its two kernels now use explicit vectors, which are still checked, and a study's files are identical.

| One measurement of the filter | Release, AVX2 | Release, SSE2 | AddressSanitizer |
|---|---|---|---|
| Loops over rows | 178 ns | 306 ns | 7,100 ns |
| Vectors, one sum at a time | 179 ns | 390 ns | 1,300 ns |
| Vectors, all sums at once, which is chosen | 134 ns | 293 ns | 1,400 ns |

Vectors of 8 rows on every processor took 1,010 ns with SSE2. The same change to `apply_map` gained 20% under the sanitizer and lost 30% in the release build, and was dropped.

The rest of that build went from `-Og` to `-O1`, which inlines the operators of `std::chrono` and `std::span`, and takes 6 to 20% longer to compile.
Both changes together took eight studies, spaced evenly by their cost, from 363 to 256 core-seconds. The longest of them went from 102 to 56.

The store's real-time tests now get 4 cores each in the release build, as they did under the sanitizers.

**CI now takes about 41 minutes, so the aim of 35 is missed.** From a clean clone, the builds, lint and AddressSanitizer's unit tests took 1,284 s, of which those tests took 907.
The other steps took 1,171 s in a second run. `-O1` also exposed [a fault of the compiler](bugs/compiler-inverts-bit-comparison.md). What was left out:

| Idea | Why not |
|---|---|
| Share trained models between test processes | The inputs include each seed's loads, and 465 scenario files have 340 seeds. Little more than the two wirings of one file can share, which is at most 90 s of CI. Not built. |
| One training thread for each test | 14.7 and 18.1 s on one core, against 16.3 and 17.9 s on 15. |
| Test sources at `-Og` or `-O0` | One file took 23 and 26 s instead of 29, which is about 35 s of CI. |
| Builds or lint beside real-time tests | The host took 40 to 70% of the time of even the idle cores while this machine was saturated. |

### Repeated real-time tests

The competing load was a real-time thread on each core, which took 25 to 35% of it in slices of up to 60 ms, for 10 s of every 20.
A test had 8 cores, as in CI, or 4.

| Tests | Conditions | Passed | Failed |
|---|---|---|---|
| Release and browser | The competing load, and up to 13% of steal time | 166 | 1: [an over-shed](bugs/intermittent-device-tests.md) |
| Release and browser | Up to 70% of steal time, some with the load too | 35 | 3 |
| Release and browser | No competing load | 12 | 0 |
| ThreadSanitizer, without the small fleets | Up to 26% of steal time | 79 | 0 |
| AddressSanitizer at `-O1`, without most of the store's | No competing load | 35 | 0 |

Two of the three were [`cluster.test.ts`](bugs/browser-test-counted-acknowledged-alarms.md). In the third, `statements.test.ts` had 4 cores and 55% of steal time,
and the browser made three attempts at one click in 20 s. Another 564 unit tests, of the code that uses sockets, threads or processes, passed 3 times each under AddressSanitizer on saturated cores.
