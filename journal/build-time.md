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
