# Measuring inertia from one trip

## Problem

The textbook measurement divides the lost MW by the initial RoCoF. Here the ramp lasts under 200 ms
before load is shed, its first 40 ms are a phase spike, buses see 0.98 to 1.44 times the
centre-of-inertia RoCoF, and the voltage dip relieves several percent of the loss. Each of these is
as large as the 5% target, so the slope method was not built. The estimator fits the swing model over one
swing period instead, by Gauss-Newton with a prior on every parameter.

Two inputs were added for it. Reports carry the unfiltered load, so that a trace can show how load
followed the voltage dip. And the log's opening times are sample times, which makes the phase spikes of
shed load a linear term with one unknown for each concentrator.

## Steps

Each row is 400 trips (seeds 1001 to 1400) of units from 20 MW, with nameplates 20% wrong, and changes
only what it names. Errors are root mean squares over the trips that gave a measurement.

| Change | 20 to 30 MW | 100 MW or more | Off by 5% or more | Kept |
|---|---|---|---|---|
| First version | 3.4%, bias +1.5% | 1.5% | 22 | |
| Load filter holds from a 0.001 pu dip, not 0.004 | 2.8%, bias +0.1% | 1.5% | 18 | yes |
| Load noise as a random walk in the model | 2.5% | 1.5% | 10 | yes |
| 12 samples of load ratio, not 6 | 2.5% | 1.5% | 12 | no |
| Trace error 7 uHz for each MW lost, not 20 | 2.3% | 1.1% | 9 | yes |
| A window of 1.96 s, not 1.4 s | 2.3% | 0.9% | 11, of which 6 gave no fit | no |
| Iterate to convergence, not 4 times | | | 8 | yes |

The bias was a surprise. A 25 MW trip lowers voltage by only 0.003 pu, so the relays' load filters kept
following the load, the ratio of sampled to filtered load understated the relief, and the fit explained
the slower fall with more inertia.

One large trip gave no fit. The first guess was that the acceptance limit on the mean square residual
was too tight, and raising it from 2 to 5 changed nothing: the residual was 32, because four iterations
had not converged. The longer window's six failures may have had the same cause. It was not tried again,
because it would overlap a second trip at 2 s.

The remaining misses are small units, where load noise of about 0.4 MW is 2% of the signal.
docs/inertia.md has the result on new seeds.

## Small trips

Only 487 of 500 trips of 20 to 60 MW were within 5%. Each row is 400 trips of 20 to 40 MW (seeds 1001 to 1400).
Rows after the second each add one change to it.

| Change | Root mean square error | Within 5% | Kept |
|---|---|---|---|
| None | 2.18% | 389 | |
| The RoCoF of the last 7 samples before the trip constrains the initial imbalance | 1.95% | 397 | yes |
| A window of 1.96 s | 1.98% | 395 | no |
| More knots for the load noise | 1.93% | 397 | no |
| A smaller trace error | 1.87%, one fit failed | 396 | no |
| An error of 1.5% on the scale of shed load | 1.86% | 396 | no |
| A plant with no load noise, for comparison | 1.57% | 399 | |

The kept change gave 495 of 500 on the seeds of docs/inertia.md. No other setting of the fit gained more than 0.1%,
and removing the load noise did, which suggests that the rest is missing information. No lower bound was computed.

## Combining trips

Tables start with a sigma of 3%, because a wider one would cost every first trip a second round. A plain
Kalman update from that prior would move only about 60% of the way to a measurement 20% away. The update
therefore raises the prior's sigma to the size of the innovation.

## A trip that the coordinator did not see

Two of 2,400 `faults` scenarios shed 64 and 81 MW during a restore, with no loss. A coordinator that had been
paused or isolated across the trip saw the unit go offline between two readings many seconds apart. It took
the steepest noise in its trace for the onset, fitted a nearly flat line, and as the next leader committed
factors of 41 and 79. Relays then read a 3.5 MW restore step as a loss of over 100 MW. A trip now counts only
between consecutive readings, and a fit outside 0.6 to 1.5 is discarded.
