# Deficit estimator: the causes of rare failures

Superseded by the [local decision](local-decision.md): the code that this entry describes is [deleted](old-decision-removal.md).

## Problem

Sweeps broke a promise in about 1 of 7,000 scenarios, too seldom to show what a change gains. A temporary hook that
compared every relay's bounds with the truth separated the estimator's failures from the protocol's. Each kind then
became a kind of trial in `calibration_benchmark`, where it fails in 1 to 15% of trials. `--profile` draws trials from
a sweep profile, which found kinds that no sweep had shown.

A trial sheds the highest bound of 20 relays, with no quorum, so it fails more often than the whole system.
Counts are for seeds from 1. Where a row has several changes, their separate gains are not known.

## Causes

| Kind | Cause | Change | Before and after |
|---|---|---|---|
| A unit trips at almost no output, and then a loss | The second loss was sized with the first unit's inertia | A prior component for each idle unit | `idle_trip`, 400 trials: harmful 14 to 2, over-shed 2 to 0 |
| A loss of 3 to 5 MW before another | It was taken for a restored feeder. A hypothesis with a loss expected a cut, and lost 18% of its weight at each sample without one | First a narrower model of a restored feeder; then no cut is expected for a small loss | The same trials: under-shed 24 to 6 to 0 |
| A unit synchronizes, and then a loss elsewhere | The table lacked a fifth to a third of the inertia | A prior component for each offline unit | `after_start`: upper bound too low in 1.5%, then 0.6% of estimates |
| A small loss near a manual shed | The loss cancelled the surplus, and a restored feeder of any size explained its step | A step above 6 MW is no restored feeder | `manual_shed`, 400 trials: never confirmed 30 to 4 |
| A sag while breakers open | One small opening, taken for recovery, understates hidden shed load 35-fold. A confirmation used the shed share of another hypothesis. No hypothesis had a loss in a sag's end. A sag passed for a further loss after two samples with openings | A floor on that variance, and a fix for each of the others | `sag_in_cut`, 400 trials: missing MW too high in 0.49%, then 0.06% of estimates; over-shed 4 and 4. 39 variants of three scenarios: 12 to 0 broken |
| A second loss while the first cut opens | Relays outside the scope expected no cut, and excluded the openings in that period | Such a period counts as hiding shed load | `loss_in_cut`, 500 trials: over-shed 31 to 7 |
| The same | Openings confirmed before the second loss refuted it | A later step stays out of an earlier confirmation | 7 to 5 |
| A loss and openings in one gap of samples | Their net step was taken for a small loss | Shed load stays uncertain after such a step | `sample_gap`, 2,500 trials: over-shed 16 to 5 |
| Two losses in adjacent periods | The first kept the size that one sample had given it | The later ramp refines the total | With the fix for a second loss, 45 variants of five scenarios: 15 to 0 broken |
| A unit takes 120 MW within 0.5 s | Its swing read as phase jumps, so relays stopped trusting a steady voltage and confirmed a loss | The step law stands while the voltage has not moved | 40 scenarios: 9 to 0 false openings |

On the same 12,000 `protection` trials from seed 10000, over-shed trials fell from 4 to 0 and under-shed ones from 22
to 2, before the changes for gaps and for a sudden start.

## What failed

- **A floor of 30% of the missing MW after every sag edge** delayed the cut for a 230 MW loss, and the nadir reached
  48.78 Hz. The end of a sag restores a known level, so the floor now applies only inside one, and is at most 3.2% of the load.
- **Keeping a small loss** made it count toward an incident exactly 10 s later. The analysis now ends one sample earlier.
- **Expecting no cut until one is seen** also applied to large losses at first, which made the case of a second loss worse.
- **Expecting openings after a manual step as much as in a cut** raised unconfirmed trials from 3 to 10 of 400, by the
  same loss of weight as in the second row. That probability is now about a twentieth as high.
- **A 20 times higher prior for openings in a loss's first 80 ms** gave 3 broken scenarios of 48 instead of 4, and 3
  openings instead of 2 on 12,800 scaled copies of real sags. It was not kept.

## What remains

- A cut-off relay cannot see inertia that its table lacks. With a loss of 42 to 80 MW within 2 s of G01's
  synchronization, one stays closed inside the first 60% in 3 of 40 scenarios with 46 random relays isolated. With the
  cheapest 46 isolated, 25 of 40 break a promise, down from 30. A higher prior would move the median up for the trip of
  the starting unit itself, which I expect to break the order instead; it was not tried.
- At a weakly coupled bus with noisy sensors, a second loss of up to about 35 MW in the same period as many openings
  can go unnoticed. Seed 501 of `sample_gap` also remains harmful.
- A loss of 10 to 16 MW within about 40 ms of a manual step can stay unconfirmed: 4 of 48 scenarios that aim at it.
- With 0.001 pu of voltage noise, which the plant does not have by default, 4 of 300 `relief` trips from seed 3000
  are over-shed at `51ce9e3`, by up to 16%, against 1 at `865ae03`. With `use_fleet_step=false` it is 4. In the one
  trip traced, relays undercounted the shed load, so confirmed openings raised their total. Whether a change to the
  estimator or to the shed policy added failures is not known.
