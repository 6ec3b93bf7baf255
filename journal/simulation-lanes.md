# Simulating 16 grids in one vector

## Problem

A study of `scenarios/largest-unit-trip.toml` ran at 2.5 to 3 times real time, against a target of 5. `perf` put three quarters of it in three model builds,
each of 4,700 simulations: 50% in their steps, 9% in power flows, 7% in phasors and 6% in the fit. One step is a chain of dependent operations on 40 buses, so it
cannot use vectors. But the 32 simulations of a hypothesis have the same topology.

## Options

| Option | Result |
|---|---|
| Share models between seeds | Not built. The inputs are 54 noisy values, so no rounding makes two equal |
| Skip a build that no later event uses | Not built. Tables name the model's hash, so the nodes would not run the same logic |
| Fewer simulations or longer steps | Not built: it costs accuracy |
| Compile each file for each instruction set, as xsimd needs | Not built. The linker may keep the AVX-512 copy of a shared inline function |
| A template on the number type, flattened into one function for each instruction set | Kept. The plant and the builder run the same source |

Each lane iterates under its own mask, so its result is the same in any batch and at any width. Floats double the lanes. Factorization subtracts nearly equal admittances, so it and
the power flow stay in double precision; a test has a line of 1e-6 pu. Over all 3.8 million samples of a build, lanes and the old code differ by 0.5 uHz and 3e-7 pu rms, and by at most 39 uHz.

g++ 12 had two traps. It keeps a `const` local structure in memory, including those in `std::norm`. And it fills a wide register from a scalar one lane at a time, unless the value
passes through an addition. I had expected comparisons to be scalarized after inlining; they are not.

## Gains

One core of a shared AMD EPYC (Zen 4) with a load average of 45 on 32 threads. Versions ran alternately. One binary varied by up to twofold with its neighbours.

| Change, by itself | One build, core-seconds | The 16 s study, seconds |
|---|---|---|
| Before | 1.43, 1.76, 1.93, 2.27, 2.73 | 6.14, 6.77, 6.78 |
| Steps, power flow and phasors in lanes, with a Pade rotation for `sincos` | 0.59 to 0.63 | 2.71, 2.81, 3.03 |
| Factor extraction in AVX2; one exact phasor filter; the trip fit in lanes | 0.29, 0.30, 0.32, 0.32, 0.44 | 2.31, 2.61, 2.63 |
| Three times the simulations in a trip fit (`inertia-without-feeder-mw.md`) | | 2.57, 2.79, 2.86 |

The parts of the third row were timed only by profile: extraction fell from 0.16 to 0.06 s of a build, and phasors from 0.06 to 0.02 s. The builder's own filter had been a 32-point
quadrature. It erred by 1 mHz rms, and by 58 mHz in a phase jump, which nobody had noticed.

| `ac_benchmark`, 40 buses | Before | `double` | SSE2, 4 lanes | AVX2, 8 | AVX-512, 16 |
|---|---|---|---|---|---|
| Half-second simulations a second, best of 3 or 4 | 4,500 | 4,500 | 16,200 | 29,000 | 34,900 |

Removing the prefetch of the next relay cost 2%. Raising glibc's trim and mmap thresholds gained 1%. Neither was kept.

## Roofline

By a count of the source, a step is about 18,000 vector operations. Zen 4 retires two of 512 bits in a cycle without fused multiply-add, which would make results depend on the
processor. A step takes about 9 us, three times that limit. Its 200 KB of state come from the second-level cache, which is probably why 16 lanes gain so little over 8.

Those steps are now 15% of a study, and whole builds about 45%. The rest is node logic, allocation and hashing, in which no function passes 3%. Free builds would give
about 11 times real time on this machine, against 6 now.
