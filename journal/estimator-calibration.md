# Deficit estimator: calibration and noisy voltage

Superseded by the [local decision](local-decision.md): the code that this entry describes is [deleted](old-decision-removal.md).

## Problem

The [first design](deficit-estimator.md) solved each voltage step exactly, and switched to another mode when the
voltage had noise. With 10^-5 to 10^-3 pu, 2 to 13 of 200 large losses were over-shed, some past 51 Hz, and p99 relief
was 560 to 700 ms. With inertia 20% under the nameplate, 19 of 200 were over-shed. It also ran one filter for each
candidate source, so the first samples of a loss were the most expensive.

A sweep shows a wrong posterior only when it breaks a promise. So the first step was `calibration_benchmark`, which
compares every bound with the truth in 14 kinds of trial. It found two defects at once: the upper bound of a loss with
no unit was too low in 0.43% of estimates, and 29 of 200 trials with a phase jump had a harmful lower bound.

## Design

| Question | First design | Now |
|---|---|---|
| Voltage | Solved for the step, in one of four modes | A measurement of two states, level and dip |
| Shed load | Measured by its step, or else assumed | Inferred at every sample, with a half-normal mixture as its prior |
| Sources | One 16-state filter each | One 24-state filter for all, reweighted for each source when the posterior is read |
| Inertia prior | Normal | Normal, with two tails |

The first entry rejected a shared filter, because size multiplies every uncertain term. Keeping two scales avoids
that: apparent MW is linear in RoCoF, and coupled MW is linear in voltage and phase. Products with the
inertia, the coupling and the voltage exponent then appear only in the reweighting.

[docs/estimator.md](../docs/estimator.md) has the resulting relief times and calibration.

## The inertia tails

Time until a quarter of the relays bound a large loss at 85% of the truth (`--kind large`):

| Prior | p50, ms | p70, ms |
|---|---|---|
| First design, no tails | 66 | 80 |
| One 3% component with a standard deviation of 15% | 81 | 151 |
| Two 1% components, 15% to either side, with a standard deviation of 6% (chosen) | 78 | 148 |

The first row differs by the whole redesign, so it does not isolate the tails. Decision time has two modes, before and
after the first breakers open, and more trips now fall in the second. The median relief time therefore depends on the
seeds: 144 ms for 100 `relief` scenarios from seed 840000, and 162 ms from seed 870000.

## What failed

| Symptom | Cause | Change |
|---|---|---|
| One scenario collapsed | Dividing out the prior of a loss hidden in a sag's edge multiplied its weight by up to 10^8 | Keep the prior on coupled MW, and cap the factor at 30, or 3 with no measured step |
| Negative variances | The filter's posterior can be wider than its prior in some direction | Divide out only the share of the prior that leaves a positive definite result |
| 95 of 100 large losses overstated without step evidence | Improbable shed load was correlated with the total, so each sample without it biased the total | No correlation; 0 of 100 |
| 4 of 72 over-shed at 10^-3 pu | Single feeders open under the noise, so shed load was undercounted | The prior of shed load stays high after recent shedding |
| 22 of 60 losses of 10 MW unconfirmed at 3 mHz | Load noise limits what the ramp shows | A step above the minimum loss lowers the required probability |
| Onsets that moved late | Hypotheses with a loss of zero size, and closings during a restore | A negligible loss does not set the onset, and a refuted one is retired after 300 ms |
| Wrong size after a manual shed | Governors were assumed to have settled | Their initial state follows frequency with a 4 s lag |
| A false opening after ten overlapping sags | Spikes raised the noise estimate to 0.7 Hz, and the drifted RoCoF became the next baseline | The analysis is discarded, and the baseline settles again |

## Cost

The first version of the redesign was slower than the one it replaced: 23, 27 and 36 us at samples 3, 4 to 5 and 6 to 7.
Scalar arithmetic for each source, pruning, and refreshing a settled posterior only every 200 to 500 ms
reduced that. Medians of five alternating runs of `estimation_benchmark`, in us:

| Sample after the loss | Quiet | 1 | 2 | 3 | 4 to 5 | 6 to 7 | 8 to 50 | 51 to 500 |
|---|---|---|---|---|---|---|---|---|
| First design | 0.04 | 12.7 | 6.9 | 8.1 | 5.3 | 6.2 | 2.2 | 1.2 |
| Now | 0.05 | 5.7 | 2.9 | 8.5 | 6.3 | 10.1 | 2.5 | 1.1 |

The first three samples, which decide the first cut, cost 17 us instead of 28. Samples 4 to 50 are slower, so the total
for a trip is nearly unchanged.

## The quantile in the unit tests

The estimator's tests read the 0.1% quantile, which is the lowest that the shed policy uses. They used
to read the 0.01% quantile. A second reader checked that change. It makes every assertion that a bound
is not too high stricter, and the assertions that a bound is high enough looser. With the wider tails,
at least three of the latter fail at 0.01%: a bound of 66 MW for 170 at the third sample, and a cut that
ends 11 to 12% short without step evidence or with 0.001 pu of voltage noise. A replay test's tolerance
had also been widened; it passes at its first value, which is back.
