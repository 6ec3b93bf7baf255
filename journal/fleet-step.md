# Sizing the first cut from the largest voltage step

Superseded by the [measured decision](measured-decision.md): the code that this entry describes is [deleted](old-decision-removal.md).

## Problem

One bus knows a loss with no unit only to about 25% before any breaker opens. Such losses, and units with a
look-alike, needed a top-up, which added 50 to 100 ms. Cut-off relays could also open beyond the connected
relays' first cut, which broke the order.

## Options

| Option | Outcome |
|---|---|
| Learn each bus's coupling from earlier switching | Not built. Most runs have no step before the loss, and a quiet voltage carries no information. |
| Pool RoCoF over the buses | Not built. It removes the error of the location, but the tails of the inertia prior set the 0.1% quantile, and all buses share them. |
| Measure the voltage exponent from the feeder's own MW | Not built. By calculation, five samples with 1% noise give a standard deviation of about 0.35, against a prior of 0.53. |
| Pool the voltage step | Chosen. Couplings are at most 1, and the largest of 26 is on average 2.6% under that. |

The census already sends a signal at the first sample, and a status returns before the third. The step adds one
field to each and no message. It does nothing for a cut-off relay.

## Gain

`zomara sweep --profile relief --count 60 --seed 870000`, with nothing else changed, before the cap below:

| `use_fleet_step` | Relief mean / p50 / p90 / worst, ms |
|---|---|
| false | 169 / 164 / 207 / 236 |
| true | 146 / 135 / 193 / 234 |

Eleven trips still took over 172 ms. In the four unit trips among them the best bounds were above 95%, and the first
cut ended at 87 to 90% because of the failed relays. The other seven had no unit. There the largest coupling was well
under 1, or a look-alike unit kept enough weight to set the bound at many buses.

## A wrong `step_reference_mw`

The first version weighted each source by its exact likelihood, with a prior of 6% that the setting is wrong. That
can favour a source by a factor of several hundred. With the setting 32% too high, the step and the trace of a unit
trip both fit a larger loss with no unit, and every relay makes the same error. The factor is now capped.

100 `relief` trips for each cell, from seed 1000 with the wrong setting and from seed 870000 with the right one:

| Cap | Over-shed at `step_reference_mw=225` | Largest error there | Relief mean / p50, ms, at 170 |
|---|---|---|---|
| None | 3 | 17.7% | Not measured on these seeds |
| 100 | 2 | 13.9% | 146 / 135 |
| 50 (chosen) | 0 | 6.8% | 149 / 136 |
| 30 | 0 | 2.4% | 153 / 139 |

With no cap, `step_reference_mw=195` over-shed none of 100. [docs/estimator.md](../docs/estimator.md) has the
results on other seeds.

## Without step evidence

With `use_step_evidence=false`, p99 relief was 1,323 ms on 100 trips from seed 870000. The four slowest were all
losses with no unit and with a look-alike unit. The trace then measures shed load only by the ramp, so confirmed
openings separate the two sources slowly.

I guessed that the confirmation was weak because it used the shed share before conditioning on the source.
Using the conditioned share gave 1,308 ms and the same median, so that change was not kept. Not tried: applying
confirmed openings to the filters themselves.

## Cost

The estimator's profile at an onset is flat: no function has more than 8% of the benchmark's time, and it was
not made faster. With the [fixes for rare failures](estimator-rare-failures.md), the lowest of five alternating
runs of `estimation_benchmark`, which gives the estimator no status, were in us:

| Sample after the loss | 1 | 2 | 3 | 4 to 5 | 6 to 7 | 8 to 50 | 51 to 500 |
|---|---|---|---|---|---|---|---|
| Before (`865ae03`) | 5.7 | 3.1 | 9.1 | 6.7 | 10.5 | 2.7 | 1.0 |
| After | 6.2 | 2.9 | 8.9 | 7.5 | 11.1 | 3.0 | 1.3 |
