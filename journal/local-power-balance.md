# A relay's own power balance

## Problem

With no network, 51 of 140 trips at a fault's clearing broke a promise, and 3 collapsed. So did 67 of 200 splits. The filter has no response for
these events, so the swing belief sized them. It guessed the load that a low voltage removes, and then named the nearest single unit.

Plots of the plant showed why that fails. On this weak grid the load moves by 10 to 25% with the voltage, which is as much as the loss. Its exponent
is anything from 0.3 to 2.8. But each relay already samples its feeder's MW, and the decision never read it.

## Method

A throw-away harness ran the plant, one decision for each bus, the fixed stages, the verdict and the oracle, with no network and cached models. It took
0.5 s a scenario, or 0.1 s with the filter off. It also ran beside a scripted fleet, and dumped unshed traces. Seeds 702,000,000 to 702,000,799 guided the work.
A count of 30 varies by about 4. The harness counts a relay that stays closed within 60% apart from the other failures.

## The measurement

The mean over all buses of the estimate, over the true loss, 0.8 s after the clearing. The range is from 5 to 95% of the trips.

| Relief term | Range | One bus |
|---|---|---|
| 0.75 times the dip | 0.62 to 1.30 | 0.49 to 1.50 |
| The feeder's own load | 0.89 to 1.19 | 0.56 to 1.51 |

One bus is no better, but the error that all buses share halves. So the estimate must stay linear: naming a unit turns local errors into a common one.

A regression on Legendre terms of each trace found that a plain end-to-end fall beats a tapered window: 0.21 against 0.25 rms at 0.8 s, and 0.16 against 0.22 at 1.2 s.

Dividing by one plus the inertial share makes the estimate right in an island, because inertia for each MW differs little between units. Tables with the imports and
ranks of plausible cuts were rejected. This grid has hundreds of cuts of up to three lines, and one bus cannot tell neighbouring cuts apart.

## Each step

The filter was off. Each row includes the kept rows above it. The columns are broken scenarios of 200 trips at a clearing and of 240 splits, and faults that open of about 330.

| Step | Trips | Splits | Faults | Kept |
|---|---|---|---|---|
| The balance, with 90% of it as the first step | 74 | 63 | | Yes |
| 75% | 74 | 69 | | 80% |
| That, and top-ups less 5% of the open load | 70 | 67 | | Yes |
| That 75%, and top-ups with 0.3 of the relief | 64 | 72 | | Yes |
| That 75%, and the deficit's further fall in the trigger | 60 | 73 | | Yes |
| Those three together | 38 | 66 | | |
| A second step after 3 samples, for 10 | 45 | 70 | | No |
| The whole deficit if it is over 35% of the load, and further steps of 60% | 34 | 56 | 12 | Yes |
| The further fall only from 0.4 s after a jump | 46 | 64 | 8 | No |
| That, with the end-to-end fall | 45 | 59 | 7 | Yes |
| The further fall only once a fault has cleared, and a trigger at 49.1 Hz | 31 | 61 | 4 | Yes |
| A trigger at 49.44 Hz with no sign of a fault, as before | 33, as with it off | | 8, against 6 | Yes: without it, recorded losses opened up to 0.3 s after 49.4 Hz |

Suspending the fixed stages' advance cut the collapsed islands from 17 to 13. Without the 6% for failed relays once a fleet may have shed, 8 buses of 7,600 passed a
fleet's cut, against 107.

## Failures and wrong guesses

- **Holding the fixed stages** during a step did nothing. The stages that were passed meanwhile then opened together.
- **Faster steps in a small island** over-shed. For 150 ms after a shed, the load angle and the overvoltage imitate a further fall. Fixed stages collapse the same islands.
- **A window that began after a rising jump** once held a trip's pulse, and 8 buses opened nearly everything. Any jump after a quiet time now begins a disturbance, and an emergency needs four smooth samples.
- **The mean of the peak and the lasting deficit** for a share broke 36 trips, against 30.
- **A share of 79% for 72%** beside a fleet changed nothing: 49 buses stayed closed, against 51.
- **More evidence for *whole* after a second jump** removed none of six false openings. Those buses are too distant to see the clearing.
- **Limiting a share to the lasting deficit,** for generation that returns in part, did not keep the order. A bus near the source reads that deficit a quarter too high.
- **One trigger for every loss** left five relays to open after the fleet had replaced them, at 110%. A sure loss with no unit that others have begun to shed keeps an earlier one. For every sure loss, that over-shed a trip in a sag by 13%.
- **A fleet's shed passed for a clearing,** so buses near the loss sized its swing, at up to 140%. The further fall does not count once the filter sees a shed.
- If a line opens shortly before the last, the judged import can be 50 MW where the lasting imbalance is 79. No measurement of the island gives the former.

## The feeder's load in the filter

Nearly every plain loss that broke a promise had an exponent at one end of its range. As an upper bound, models that were trained with the true exponent
mended 9 of 11 such losses. So each response gained four rows, the mean relief in four blocks of its first 19 samples, which a track filters until its first step.

| Of about 250 plain losses, most of them small | Without | With |
|---|---|---|
| Broken with no network | 8 | 4 |
| Buses that stay closed within 60% beside a fleet with no meters, of about 7,600 | 65 | 51 |

Letting those rows choose the factors gained nothing, and nor did a third less noise. A whole third channel was not built: it would add half to the model and to the filter's time.
Beside a fleet with meters only the first block precedes the shed, so little is gained there.

The buses that still stay closed are beside other stations, where a loss of 42 to 50 MW and its shed are within the noise.

## Result

These are the harness's counts with the filter on, on seeds that guided the work.

| With no network | Before | After |
|---|---|---|
| Trips at a clearing, of 140 | 51 broken, 3 collapsed | 23 broken, none collapsed |
| Those with a relay closed within 60% | 29 | 20 |
| Faults with no loss that open, of 260 | 14 | 11 |
| Splits, with the filter off afterwards | 67 of 200, 22 collapsed | 61 of 240, 13 collapsed |

On fresh seeds from 702,100,000, with the filter on:

| With no network | Before | After |
|---|---|---|
| Trips at a clearing, of 137 | 45 broken, 9 collapsed | 22 broken, 1 collapsed |
| Splits, of 200 | 73 broken, 15 collapsed | 57 broken, 4 collapsed |
| `blackout`, of 200, with and without backup trip | 2 and 2 | 1 and 2 |
| Faults with no loss that open, of 263 | 7 | 10, of which 1 collapsed |

The last row is a regression. Four of the ten were the fall rule, on a swing just below the steady band. Requiring 49.7 Hz after a fault then left 8, on these same
seeds, and the collapse. That one opened before too, but the emergency's short window after a clearing now opens more.
