# Deciding with no concentrator

Superseded by the [local decision](local-decision.md): the code that this entry describes is [deleted](old-decision-removal.md).

The release broke a promise in 142 of 2,048 `blackout` scenarios, and cut-off relays caused about 90 of the 310 failures in
10,240 `protection` scenarios. A relay had one way to size a loss: a signature, from a clean jump. Beside the largest units,
inside a line fault or with a wrong filter setting there is none. A rule of thumb sized the rest, and fitted vetoes kept
swings out.

## Method

A throw-away harness ran the plant alone, with cached models and one decision for each bus. With a scripted fleet it scored
every bus against the window from 60% of the loss to the fleet's amount. Its figure is the chance that a scenario breaks if
a random tenth of the relays is cut off. For blackouts it closed the loop. It needed a sixth of a study's time, and mostly
failed on the same seeds. Seeds below 10,000 guided the work.

| Harness | Release | One pooled response | One for each source | Final |
|---|---|---|---|---|
| `protection`, all | 5.7% | 3.0% | 1.7% | 1.7% |
| Clean unit trip, stays closed | 1.2% | 1.3% | 0.3% | 0.3% |
| Unit trip in a line fault | 40% | 14% | 7.5% | 6.6% |
| Other loss in a line fault | 72% | 33% | 27% | 24% |
| `blackout`, 937 scenarios | 9.2% | 10.5% | 4.2% | 4.5% |
| `quiet`, 99 runs that open | | | 42 | 5 |

The columns do not all use the same scenarios, and the final figures for `protection` precede the last few changes. Three of the
five quiet runs have a drifting sensor, which a cut-off relay cannot tell from a fall.

## The design

Each bus's model holds the first 1.8 s after the loss of each source, with and without a shed. A source is an online unit,
or the unit-less losses of one of eight regions. At its deadline a relay fits "a loss, and then a shed, a return or nothing"
to its whole trace. Line faults and local switching are nuisance terms of the same linear model. The early signature step can
then be strict, because it is no longer the only chance. One function turns either posterior into an amount.

## Options and their effects

- One response pooled over all sources sized a shed loss to about 22%. One for each source names the unit, and telemetry
  gives its size: the central 68% of unit trips under 80 MW in a fault lie within 3%.
- Without voltage, the pooled fit missed 9.0% of unit trips in a fault, against 5.3%. Counting each measurement fully and not
  by half raised all failures in faults from 17.3% to 19.6%. A second linearization gave 18.8%.
- The measured imbalance differs from the unshed MW by an error that all buses share: 4.4% of a unit's output, and 7% of a
  large unit-less loss. Buses differ from each other by only 1 to 2%. **This bounds the top-up.** The first step's own spread is 8 to 9% for 45 MW.
- The line-loss share from two power flows raised that error to 5.0% and 9%. Local voltage explains almost none of it, so
  the power balance was deleted. The simulated surplus of the source removes the mean, up to 7%, and leaves 3.9% for small units.
- Widening the factors of signatures by 2.5 in variance changed nothing (4.6% to 4.9% of blackouts).
- A smaller first step for unit-less losses (1.04 for 1.07) did not lower over-shedding, even with no crashed relay, because
  top-ups restore it. It moved their median relief from 0.4 s to 3.6 s. A larger one (1.085, at the 35% quantile) gave 5.2% for 5.0%.
- Counting a signature's log-likelihood at 0.8 went with half as many wrong conclusions that the network is down, and cost
  about 20 ms of relief. It was not measured alone.
- Learning the meter's resolution cut failures at 10 mHz from 9.4% to 1.7% with a fleet, and from 52% to 6% without.
- A median relief of 200 ms is out of reach. To relieve 90% with a tenth crashed, relays up to 100% of the loss must open, which
  breaks the order unless they have first missed the fleet's openings, at sample 10.

## Wrong guesses

- The fit presumes a loss. Used alone, it opened in 42 of 99 quiet runs. It now needs a lasting fall below the earlier floor
  and swing, or an opening in the substation.
- With 15 s old telemetry, relays expected the fleet at the time for an untabled loss, and distrusted its earlier openings.
  All 46 opened at the deadline, after they had been replaced, and frequency passed 52 Hz. Any common cause of late openings has that effect.
- Treating every earlier jump as a line fault left 0.8% of relays without an early step, and all of them with rounded readings.
- More weight for generation that returns without a visible fault raised blackout failures from 3.7% to 5.0%, with other
  changes, and barely helped momentary cessation.
- With no network and a line fault, relays took each other's cautious amounts for a fleet, and 75% of runs failed. Judging by
  the remainder, and not by frequency, left 38%.
- The trough of a growing oscillation passed that test. Requiring the median to be below the floor too left 4 quiet runs of 99,
  and did not move the figure for `protection`. `quiet` seed 70000002, which also drifts, then set that margin to the swing.
- A later fall replaced the first while its swing was still growing.
- The few valid samples of a bus that had lost its supply passed for a lasting fall.

## Not built

Neighbours' table positions. A higher-ranked opening proves that opening is in order, but not that the fleet has not replaced
the relay, and it shows nothing when a whole substation is cut off. Only the time of the first opening is used.

## What remains

- G05, G06 and G07 support a weak area. Their trip lowers its load so far that distant buses see half of the loss.
- The clearing of a distant fault looks like a shed, and returning generation nearly does. A relay opens in about a third of
  momentary cessations with a tenth of the fleet cut off.
- A trip within the swings of a load drop or a reclosure is missed in about 28%.
