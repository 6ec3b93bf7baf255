# Fixed stages

**Problem.** Stages must start below 48.8 Hz, yet keep the whole fleet between 48.0 and 51.5 Hz. At
night frequency falls 2 Hz/s, and a stage needs about 150 ms with the delay that rides through a phase jump.

Each row is 216 unit trips on the plant alone, at all three dispatches, most with 46 relays dead,
the cheapest in some. There are 25 stages from 48.78 Hz, and stage n lies n (a + b n) lower.

| Load in stages | a | b | Lowest | Highest |
|---|---|---|---|---|
| 44% | 0.02 | 0 | 48.04 | 51.54 |
| 44% | 0.008 | 0.0008 | 47.93 | 50.99 |
| 47% | 0.02 | 0 | 48.16 | 51.45 |
| 47% | 0.012 | 0.0004 | 48.13 | 50.98 |
| 50% | 0.02 | 0 | 48.21 | 51.00 |
| 50% | 0.004 | 0.001 | 48.09 | 51.20 |
| **50%** | **0.01** | **0.0005** | **48.18** | **50.99** |

Even steps at 50% look as good here, but reached 51.57 Hz in an earlier set of 72 trips. Only a fast
fall reaches the last stages, and it overshoots most, so they are farther apart.

The `fixed_stages` baseline is free to start higher. It starts at 49.2 Hz, the fastest setting that
is as accurate as any.

| First stage | Shed within 10%, of 216 | Range | Median relief |
|---|---|---|---|
| 49.0 Hz | 143 | 48.56 to 50.89 Hz | 1.02 s |
| **49.2 Hz** | **142** | **48.72 to 51.00 Hz** | **0.84 s** |
| 49.4 Hz | 105 | 48.87 to 51.36 Hz | 0.67 s |
| 49.6 Hz | 28 | 49.02 to 51.58 Hz | 0.51 s |

**A timer that reset too readily.** It reset at any sample above its threshold. While other stages open,
their phase shifts raise the reading by about 0.05 Hz, so in 2 of 100 runs with long outages a relay stayed
closed although true frequency was below its stage. The timer now pauses within 0.1 Hz above the threshold.
Both runs then held, as did 72 further trips on fixed stages. The tables above predate this change.

**Stages for a further loss.** An adaptive cut opens the feeders of the upper stages. When the tables then expired and a second loss
took the sum to 270 of about 450 MW, the rest of the 50% was too little, and the grid collapsed. With 13 more stages of the same series, to 76%,
its nadir is 48.04 Hz. The first 25 are unchanged.

**A burst of line faults.** Phase jumps in consecutive samples kept one reading low for the four samples of the delay, and 16 feeders opened
with no loss. A stage now also needs a copy of the reading, limited to 8 Hz/s, to be below its threshold. That delays no real fall.

## On the AC plant

With the spacing above, the baseline passed 51.5 Hz in 126 of 505 `relief` scenarios, and collapsed in 55. Seeds 1 to 60:

| First stage | Step, growth | Range, Hz | Mean shed error |
|---|---|---|---|
| 49.2 Hz | 0.03, 0.0005 | 48.49 to 50.92 | 9% |
| 49.2 Hz | 0.045, 0 | 48.40 to 50.58 | 13% |
| 49.2 Hz | 0.06, 0 | 48.28 to 50.32 | 22% |
| 48.78 Hz | 0.01, 0.0005 | 48.30 to 51.43 | 15% |
| 48.78 Hz | 0.025, 0.0005 | 48.15 to 50.58 | 15% |
| 48.78 Hz | 0.035, 0 | 48.11 to 50.56 | 18% |
| 48.78 Hz | 0.045, 0 | 48.04 to 50.38 | 25% |
| 48.78 Hz | 0.055, 0 | 47.96 to 50.23 | 30% |

The baseline now uses 0.0333 and 0.00027. On new seeds it leaves 48.0 to 51.5 Hz in 2 of 560 `relief` scenarios, and breaks
a promise in 13 of 840 `protection` ones. Steps of 0.025 Hz for the backstop turned `stuck-relays-crash.toml`, three losses
of 277 MW, from a 47.7 Hz nadir into a collapse, so the backstop is unchanged.

Alone, the backstop passed 51.5 Hz in 28 of 400 new `relief` scenarios (`--scheme fixed_stages --set minimum_hz=48.17`, with its
spacing). Steps of 0.018, 0.022 and 0.025 Hz gave 6, 10 and 5 of 160, and each collapsed that scenario file. Spacing is not the fix.

## Compensated stages

The new profile `fallback` left 48.0 to 51.5 Hz, or tripped a unit, in 98 of 1,500 scenarios. In one, 58 MW was open when
frequency passed the stages for 250 MW: at 2 Hz/s, the 165 ms of measurement, delay and breaker span 16 stages.

The figures below come from the plant and the relay's element alone, with no network, at 70 ms a scenario. The first table is for
255 hard scenarios. A lead of T compares `f + T df/dt` with the threshold, and its delay may run before 48.78 Hz.

| Change | Failures |
|---|---|
| None | 95 |
| No opening while frequency rises | 93 |
| No delay | 22 |
| No delay, steps of 0.03 Hz | 10 |
| Lead 0.2 s; steps of 0.03, 0.04, 0.05 Hz | 33, 8, 11 |
| Lead 0.3 s, steps of 0.05 Hz | 7 |

Restraint on a rising frequency was the first guess, and gains nothing: the commands precede the nadir. Without the delay a phase
jump opens feeders, so the lead was kept. What remained had two causes. A large shed lifts voltage to 1.1 to 1.3 pu for seconds, so
frequency falls on and more stages open. And relays that resumed below their threshold opened load that had been replaced.
On another 155 hard scenarios, with a lead of 0.26 s:

| Change | Failures |
|---|---|
| Voltage term, with up to 0.16 Hz of restraint, and a lower threshold for late relays | 7 |
| No restraint | 13 |
| With the integral of overvoltage as well | 8 |
| That, and no rule for late relays | 8, with less margin |

A random search over 11 settings, five of them steps, gained nothing over even steps, a lead of 0.22 s and 2 Hz for each pu, limited
to 0.55 Hz of advance and 0.2 Hz of restraint: 27 failures against 23, on 210 hard scenarios. `fallback_hz` is the threshold with all the restraint.

**Other grids** over-shed with those steps, although their nadirs had 0.4 Hz to spare. So the steps now spread the largest unit's share of the
lightest dispatch, plus 10%, over 0.69 Hz. Line faults on a small island block every relay at once. Small island, of 3,000:

| Change | Failures |
|---|---|
| Steps of 0.03 Hz | 28 of 2,000 |
| Steps from the grid | 22 |
| Compare the higher of the reading and a median (kept, against phase jumps) | 26 |
| Limit the voltage dip to 4% (dropped) | 22 |
| That, and lower the threshold by the fall missed while blocked (dropped) | 16 |
| **Restore the advance over 0.5 s after a blocked sample** | **13** |

Wide steps left RTS-24 below 48.8 Hz after 11 s in 21 of 60 losses, with thresholds that rose 0.03 Hz/s after 5 s. With 0.1 Hz/s after 2 s it is none, at no cost elsewhere.

| Held-out seeds | Before | After |
|---|---|---|
| Built-in grid, from 73000000 (before that last change) | 91 of 1,500 | 25 of 5,000 |
| Built-in grid, from 74000000 | | 35 of 5,000 |
| Small island | 129 of 2,000 | 13 of 2,000 |
| RTS-24 with and without inverters, IEEE 30, 39 and 118 | | 0 of 1,000 |
| IEEE 57; Illinois 200 with inverters | | 4 of 200; 1 of 200 |

**The promise is not kept in every case.** In about half of the built-in grid's failures, machines slip poles, mostly before any stage has opened. In
those traced of the rest, voltage collapsed to 0.4 to 0.5 pu or rose to 1.3 pu. The oracle survives nearly all of them, because it acts at 250 ms. No stage under 48.8 Hz can,
and a higher one would add to an adaptive shed. Undervoltage shedding was not tried.

**Several losses.** On stages alone, `stuck-relays-crash.toml` collapsed on 20 of 20 plant seeds, and now on 1. The oracle survives all 20. Of 58 `three_trips`
scenarios the oracle saves 54, and no graded design any. One block with no delay at 48.8 Hz saves 35, 55, 53 and 4 with 60, 65, 70 and 76% of the load, but would turn any single loss into an over-frequency.
Two losses 2 s apart passed 48.0 Hz more often with a prototype (23 of 200, from 7), and collapsed less often (7, from 12).

**Blocking.** The last summary alone used to block a stage. A time limit short enough to matter would also let a drifting sensor open its feeder, so blocking now takes two concentrators.

**Old node files** have thresholds 0.01 Hz apart, which the lead would open together. Without `fallback_compensated` the element has no compensation.

**The baseline** has the same element and steps. Spreading it from 49.2 Hz to the backstop's range under-shed by 20%. On 100 `relief` scenarios, a
first stage at 49.2, 49.4 and 49.6 Hz gave a median relief of 1,482, 1,192 and 735 ms. At 49.6 Hz, 9 more of 80 `quiet` runs opened feeders, so it is
49.5 Hz: 1,053 ms and a mean error of 10.2% on 300 `relief` seeds from 73000000, and 8 failures in 2,000 `fallback` scenarios.
