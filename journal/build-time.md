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

Not tried: `-O2` for all sanitized code.
