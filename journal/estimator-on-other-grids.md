# The estimator on traces that we did not simulate

Superseded by the [local decision](local-decision.md): the code that this entry describes is [deleted](old-decision-removal.md).

## Problem

The estimator leans on the simulated plant's voltage law. On any other trace it must become cautious, not wrong.
All sections but the last describe the first design ([deficit-estimator.md](deficit-estimator.md)).

## ANDES, IEEE 39-bus

First cuts above 110% of the loss, in 380 traces (`tools/andes/`):

| Version | Above 110% | Largest |
|---|---|---|
| As tuned on the built-in grid | 34 | 3.92 |
| Swing prior computed from unit sizes and inertia | 15 | 3.12 |
| Restart without the step law, 12% added error, and swing diffusion in proportion to the amplitude | 0 | 0.99 |

- **A zero-mean swing was a wrong guess.** Units first share a step by stiffness. Here nine generators have
  nine tenths of the size and a third of the inertia, so a typical bus starts falling about 2.5 times as
  fast as the centre of inertia. The sum of size share squared over inertia share predicts that without line data.
- **Letting each hypothesis drop the voltage by itself failed.** Voltage keeps sinking for 100 ms as flux
  decays, and each sample became another measured loss: 2,892 MW for a loss of 725. The check is now outside
  the bank. After seven irregular samples it replays the disturbance with voltage as a noise weight only.
- The three parts of the last row were added together, so their separate gains are not known.
- The cost is a first cut of under half of the loss at the median. These traces guided the changes, so they
  are not a held-out test.

## Real sags

None of the 32 PMU records ever opened the relay. Copies with the frequency excursion scaled by 0.25 to 3 or
inverted, the sag scaled by 0.06 to 1.4, an offset of up to 0.1 Hz and noise of up to 3 mHz opened it in 1 of
1,280. The step signature then was latched after two matching samples, which a noisy voltage can give by
chance. It now needs a recovery four times the resolution, in two of every three samples since the loss.
Since then 0 of 6,400 have opened.

## A noisy voltage

With 10^-5 pu of noise, measuring every step over-shed in 4 of 200 closed-loop runs: single feeders fell under
the resolution, so shed load was undercounted. With 10^-4 pu and a loss at the start of a sag, 40 of 200 missed
the band, some by 78%. A noisy voltage now measures only the first step. That gave 0 and 5 of 200, and those 5
were small losses that were under-shed.

The whole system showed more, in `zomara sweep --profile relief --count 200` with 10^-3 pu of noise. Seeds and the
shed policy both changed between rows, so the rows do not isolate each change.

| State | Over-shed | Cause found |
|---|---|---|
| First run | 57 | Load that was expected but never opened raised the total, then the cut, then the expected load. A late onset also left an error in the previous period's state, which alternated through later samples as a steep ramp. |
| Both fixed | 0 | 110 runs broke the order. Relays could date the onset from either the spike or the ramp. |
| Onset dated from the spike | 0 | |
| A later shed policy | 10 | A relay overstates the missing MW when others shed more than it expects. |
| Shed load allowed in any period after 260 ms | 13 | Not solved. On 12 earlier failures this left 2, but new seeds fail as often. |

Allowing that shed load for every loss left 5 of 60 closed-loop runs outside the band, against 0 when it applies only
above 40 MW. The solution was a redesign ([estimator-calibration.md](estimator-calibration.md)).

## Other couplings

With couplings 47% above the setting, 30 of 200 trips over-shed. Raising the prior of a loss with no unit outside the
range changed nothing (17 of 100). The true unit was being ruled out, which left only sources that lose no inertia and
so more MW. Keeping units at 3% of the density outside the range gave 0 of 200.

## A ramp with no voltage step

Treating every such ramp as dispatch left a 1.6 Hz/s ramp at constant voltage to the fixed stage, 850 ms after
its start. Once frequency leaves the steady band at the speed of a 10 MW deficit, the analysis now restarts
without the voltage, and the relay opens after 330 ms. A sensor that drifts this fast can open its own breaker.

## After the redesign

On the 380 development traces, with constant-impedance and constant-power load:

| | First design | Redesign |
|---|---|---|
| No cut in 1 s | 75 and 7 | 11 and 13 |
| Median first cut over the loss | 0.29 and 0.45 | 0.14 and 0.29 |
| Largest first cut | 0.63 and 0.74 | 0.52 and 0.66 |
| Median time of the first cut | 270 and 250 ms | 230 ms |

More traces get a cut, and sooner, but the cuts are smaller. That part is a regression.

- **The fixed ramp depth of 60 mHz caused most missing cuts.** This grid has far more inertia for its load. Scaling the
  depth by load over inertia reduced them from 100 to 18 in an intermediate version.
- **A loose test for a verified step law gave cuts of up to 4 times the loss.** The test now needs four samples with no
  step and a recovery of 20 times the noise.
- With 10^-3 pu of noise, one hypothesis with a negative loss gave a later cut of 3.01. After that fix the largest was 0.78.
- A 1.6 Hz/s ramp at constant voltage now opens the relay after about 130 ms.
- **Scaled copies of the real sags opened the relay in 8 of 12,800 replays.** A real fault's gradual recovery was read as
  a loss followed by shed load. Sag edges in three consecutive samples now exclude the step signature, which leaves 1.

Two held-out cases were first evaluated when the redesign was complete. Of their 490 traces, 21 had no cut in 1 s, and the
largest first cut was 0.72. A second run, after the change for real sags, gave 22 and 0.72.
docs/estimator.md has the table.
