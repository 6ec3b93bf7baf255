# Ranges from recorded trips

## Problem

A trip narrowed only the inertia, and that fit trusted feeder MW. With an external simulator the feeder sensors are a static formula, which omits
the motors. Against ANDES the factor was up to 12% high at a stated sigma of about 2.7%, more so with more motors. The fit's residual did not show it.

## What one trip identifies

Ridge regression on 192 of the simulations that the inertia fit uses. Root mean square errors over 120 trips of 100 MW or more, seeds from 1,000.

| | Exponent | Motor share | Reactance factor | R/X |
|---|---|---|---|---|
| Standard deviation of the truth | 0.55 | 0.14 | 0.118 | 0.059 |
| Frequency, voltage and feeder MW | 0.16 | 0.032 | 0.047 | 0.026 |
| Frequency and voltage (chosen) | 0.18 | 0.035 | 0.049 | 0.035 |
| Its stated sigma | 0.32 | 0.063 | 0.080 | 0.055 |
| ANDES with the static formula, 30 trips, all three channels | 0.35 | 0.297 | 0.060 | 0.088 |
| The same, frequency and voltage | 0.11 | 0.031 | 0.058 | 0.032 |

I expected the load parameters to need feeder MW. They do not, so no range reads it. R/X is left out, because its 99% range is wider than the default.
The sigmas exceed the errors, probably because the simulated models vary more than the plant does. Keeping only the 64 to 110 simulations nearest to the trace, and other
noise levels, gained nothing. The exponent's simulated range was then widened from 2.3 to 2.85 to cover nearly all of the default, which raised its sigma to 0.39.

The newest trip replaces these three estimates. Averaging would understate the sigma, since two trips share the same unknown exciters and machines.
The 2 h validity of the load estimates is a judgment: the plant's load composition never changes, so nothing measured it.

## Wrong feeder MW

Inertia without feeder MW has an error of 2.3%, against 1.2% with it, so always omitting it would miss 5% in 4 of 120 trips. Comparing the two inertia fits
alone cannot detect the static formula, whose bias is under their combined sigma. The regression can: feeder MW moves its estimates by a median of 0.45 sigma
if correct, and 3.5 to 4 if static. The limit is 1.5. MW that passes adds the difference of the two inertia fits to the sigma.

| Feeder MW, 60 trips | Used | Inertia error | Within 2 sigma |
|---|---|---|---|
| Correct (120 trips) | 119 | 1.2% | 120 |
| Static formula | 3 | 2.2% | 60 |
| Frozen | 0 | 2.2% | 60 |
| A lag of 100 ms | 6 | 2.3% | 60 |
| Response times 0.8 | 54 | 2.4% | 60 |
| Response times 1.3 | 35 | 3.8% | 60 |
| Every meter 10% low, the log included | 23 | 4.0% | 58 |

The largest error, 14% at times 1.3, led to the same limit on the difference of the inertia fits. The last row remains a limit: 4 exponent ranges and 1 reactance range excluded the truth.

ANDES in closed loop, inertia 20% wrong, new seeds from 80,000,001. Both fits read the same recordings.

| Sensors | Fit | Bias | Largest error | Within 5% | Within 2 sigma |
|---|---|---|---|---|---|
| Static formula | Before | +2.8% | 12.4% | 39 of 50 | 44 |
| Static formula | After | -1.8% | 6.9% | 42 of 50 | 50 |
| `feeder_load_ratio` | Before | -1.6% | 5.3% | 29 of 30 | 28 |
| `feeder_load_ratio` | After | -1.2% | 4.6% | 30 of 30 | 30 |

It has a cost where feeder MW is right. Of 500 trips, those within 5% went from 497 to 493 above 100 MW, 465 to 452 from 60 to 100 MW, and 368 to 358 below.
Centring the second pass with feeder MW gave 195 of 200 instead of 192, but would let a wrong measurement choose the simulations. The narrower exponent range gave 192.

## Gain on a second loss

134 seeds from 70,000,000, with 5% of relays crashed. A study of one large trip commits the estimates. A second study of the same plant, from steady state, has models built
from them: with the inertia factor alone, or with its sigma and the ranges too. Models were not rebuilt during either study. The three ranges were not measured separately.

| Second loss | Models | Shed error, rms | Largest over-shed | Relief: median, 90th percentile, mean |
|---|---|---|---|---|
| 44 units of 30 MW or more | Factor | 1.2% | 1.8% | 177, 1,287, 427 ms |
| | Ranges | 1.3% | 1.1% | 149, 350, 288 ms |
| 90 losses of no unit, 30 to 90 MW | Factor | 2.8% | 5.8% | 1,278, 1,300, 1,042 ms |
| | Ranges | 2.6% | 4.1% | 1,281, 1,298, 972 ms |

Every promise held in all 268. I expected a smaller size error. The gain is time instead: the final amount is as accurate either way.
