# Events that imitate a loss

Five known failures were sheds that the concentrators' estimate caused, and four of them could collapse the grid. Each had a rival explanation that the
estimator did not weigh. Counts are from the fleet rig (`tests/concentrator/decision/fleet_rig.hpp`) on generated sets, with seeds from 901000000.
The sets are far denser in imitations than any profile, so they compare rules and are not rates. Faults clear in 60 to 150 ms, and 20% in 200 to 400 ms.

## A resistive fault beside unmetered generation

A balanced resistive fault of P MW at the bus of a source changes every phasor exactly as the loss of P MW of that source does. The only difference is that the
fault's power follows the square of the voltage. That is 2 to 6 MW for 100 MW in the first 0.2 s, and the error of the line losses is as large.
**So no measurement of this system separates the two before the fault clears,** and the choice is how long to wait. A first part would be a false opening too, and no faster to relief.

What can be measured is whether generation remains after the step. If none does, a fault would have had to match the whole source by chance.

| First sample after the jump, steps over 75 MW | Real single losses: 5th, 95th percentile | Faults at the source's bus |
|---|---|---|
| Unmetered supply that remains, less line losses, MW | -22, 1 | -21, 48; over 7 in half |
| The lines' Mvar, as a share of a source's pattern | 0.89, 1.69 | 0.95, 2.27 |
| `site_mw` over the step | 0, 0 | 0, 0.29; 0 in three quarters |

The last two were wrong guesses: they overlap too far to use. The rule is now that a loss under 80 MW waits 0.2 s. A larger one waits 0.08 s if generation remains, which is all that a
relief of 250 ms allows, and otherwise not at all.

| Full wiring | Before | After |
|---|---|---|
| Faults at the source's bus that open feeders, of 150; those over 60 MW | 145; 82 | 56; 47 |
| Faults at random buses, of 100 | 27 | 20 |
| Relief p50 of a single loss from 100 MW; under 80 MW | 142 ms; 147 ms | 142 ms; about 275 ms |
| Relief p50 and p99 of a loss from 100 MW while another source remains | 144, 157 ms | 222, 237 ms |

To wait 0.5 s would remove the rest. It would miss the relief goal by 350 ms, and cut-off relays would open first, at 0.4 s.

## Trips with no meter

| Imitation | Evidence | Rule | Before | After |
|---|---|---|---|---|
| An unbalanced fault at the largest station | It held the export flat only at 0.73 to 0.74 of the voltage. 200 trips left at least 0.90 | One trip with a dip of over 0.2 pu waits 0.5 s. It is urgent by the measured fall, and not by the one that it would cause | 7 of 1,000 station faults open feeders, 3 of them 150 MW | 5, and 1 |
| Inverters of a unit's size stop in a sag at its bus, and return | Their zone odds grew by up to 0.5 a sample, and those of true trips by 0.8 at the median | Where the unmetered supply covers the output, the odds must pass 3 and 0.7 a sample | 19 of 100 shed over 60 MW | 6, at 49.4 Hz, as any held loss is |
| Load that has dropped at a station returns | Its zone odds never passed 1.1, and those of trips passed 3 within 0.2 s in three of four | The unit is a candidate again, but only the zone fit makes it certain | Trips were relieved in 2.8 s at the median | 0.25 s, and none of 50 returns opens a feeder |
| A sag's jump of phase on a grid of four buses | The rotors gave up no power | A trip with no pickup neither explains a dip nor absorbs the next step | 5 of 100 trips in a sag are over-shed | 2 |
| A bus in a pole slip is too low to measure MW | The meter's status is still closed | No trip is inferred against a working status | 280 MW for two running units | None |

The second rule has a cost. A true trip in a sag, with that much unmetered generation anywhere, is relieved in 0.54 s at the median in place of 0.42, and in 1.6 s at p90 in place of 0.6.
**The fourth did not hold up:** on 300 new trips in a sag, 10 were over-shed before and 11 after. It fixed the known case, and the kind is open (`small-island-trip-in-sag-is-oversized`).
To bound the dip by the tripped share of the ratings gained nothing either, and delayed several trips at once. None of 400 sags with no trip opens a feeder, now that a surplus explains no dip.

Three attempts failed:

- The rule for a dip, applied to several trips at once, held three true trips until the voltage collapsed.
- To admit the returning load's unit with the usual rules shed for 13 of 50 returns.
- The Mvar of the first sample do not allow an earlier shed. Large trips left -0.24 to -0.11 of their rating, and so did two in five of the faults of their size.
  Unit relief with no meters therefore stays at 187 ms, against 144 ms in the release that shed for any such fault.

## The models had the wrong reactance

A trip at a silent station was slow, although a rule releases it by its size after three samples. That rule, and the playback, asked the grid's list of substations whether a bus has a relay.
An island's grid has no such list, and the whole grid is an island too. So the rule never applied, and every machine's model was placed behind its lines, as if its bus were unmeasured.
Both now use the feeders. The figures of the sections above were measured with the wrong models.

| | Wrong models | Right models |
|---|---|---|
| `links` in the rig, 60 scenarios: unit relief at p90 | 238 ms | 178 ms |
| No meters, 99 losses from 100 MW with no unit: relief p50, p90 | 194, 237 ms | 170, 206 ms |
| No meters, 63 trips from 100 MW: relief p90, maximum | 215, 317 ms | 198, 215 ms |
| Station faults that open feeders, of 1,000 | 5 | 11 |

The wrong models had also blunted the zone fit against faults, so its threshold was measured again, on 3,000 new station faults and 400 trips:

| Log odds for a certain trip | Faults that pass; those over 55 MW | Samples for a trip from 100 MW: mean, p90 |
|---|---|---|
| 2 | 43; 35 | 2.7, 3 |
| 3 | 14; 10 | 3.0, 3 |
| **4** | 5; 2 | 3.3, 4 |
| 5 | 4; 1 | 3.9, 5 |

With 4, the first 1,000 faults open feeders in 9, of which 3 shed over 60 MW. The release before all these changes had 7 and 3, so **the total is no better,** although faults at the largest unit now need 0.37 s.

## Combinations of events

300 random combinations of a loss with one or two other events within 1.4 s showed three more causes. With no meters, 16 broke before and 14 after; 5 of each only shed a step of added load.

| Cause | Change | Case, before and after |
|---|---|---|
| A fault's first sample, up to 3.5 s after a shed, passed for a voltage collapse | That rule waits until the step is classified | 75 MW for a trip of 22, with either wiring; 22 MW |
| The release of a doubtful trip also released the rest of its step, which was a fault | Trips and steps are released separately | `fault-just-after-largest-trip` collapsed; held |
| Of two losses after a fault, one was insignificant, although their sum was exact | They merge if either is unresolved | `two-losses-after-sag`: 73%; held |

## Troughs

A forced oscillation of 0.3 to 0.7 Hz opened feeders in 14 of 24 runs with meters, and 16 without. The guess was the emergency top-up, and a guard there changed nothing.
The cause was the recovery top-up, which recognized a swing by the frequency exactly 1 s earlier. It now takes the highest frequency of the last 2 s. That leaves 0 and 3 of 24.

A resistive fault of 380 ms at the two largest stations takes frequency to about 49.1 Hz, and the buses fall further after the clearing. The emergency top-up now waits 1 s after
a fault that has left no loss, unless the mean frequency is under 48.98 Hz. Feeders opened in 30 of 148 such faults before, and in 20 after.

## Two losses within 60 ms

| Cause | Change | Before | After |
|---|---|---|---|
| Two jumps in succession have a small third difference, so they passed for an oscillation, which absorbed them | A gradual step is at most twice the models' earlier swing | No meters, 150 pairs: 2 over-sheds, of up to 263%; p90 relief 690 ms | None; 314 ms |
| Sources at two buses gave a step with no bus, so their line losses were missing, and it was sized up to 20% too high | The flows place each source | Meters, 200 pairs: 3 over-sheds | None |
| Load returned 32 ms before a loss elsewhere, and was shed with it | A step with no bus includes the return of a drop within 2 s | `loss-with-returning-load`: 137% | Held |

A further error of 4% for every step with no bus fixed the three cases that suggested it, and none of three fresh ones. It was dropped.

## Pole slips

About 1 in 15 `short_circuits` scenarios with a network opens a line near the two largest units, which then slip poles and trip on their own protection. No shed prevents that, and the oracle
collapses in each by the verdict's definition. But the oracle then sheds their output and keeps the rest of the grid, which Zomara often did not. These are 11 such scenarios in the rig, with meters.

| Cause | Change | Total blackouts; the oracle has 2 | Broken beyond the oracle's failures |
|---|---|---|---|
| | Before | 5 or more | 9 or more |
| The slipping buses were excluded as faulty sensors, which voided their meters' MW. Their open status was then ignored for up to 1 s | The status alone makes a claim, and a fall of frequency below the steady band confirms it | 2 | 8 |
| Steps of hundreds of MW in the slip raised the bound of the unmetered generation, and were then shed as its loss. A line that opened inside silent substations was not suspected | After a fault, that bound stays at its value before the series. Any bolted fault in a zone of several buses may hide a line | 1 | 7 |

What remains is top-ups below 48.8 Hz that pass the tolerance. In studies the order breaks too, because relays on the fast side read over 51 Hz and refuse the rounds, as rule 9 requires
(`line-trip-slips-poles`). With no meters these trips are still found late, and 2 of 7 such grids blacked out, one of them with the oracle too.

## A hole at the onset

On real devices, a gateway's failover silenced two of four substations across a trip, and one frame had a single substation. That frame was dropped, so the step had no flows and no trip,
and the running model sized 20 MW at 27. In the rig, 70 to 75 of 150 such trips broke a promise, with every version of the estimator. A frame with any reading now bridges a hole of up to two samples, and none of
the 150 breaks. A sample with no reading at all had that effect until a [later fix](bugs/trip-shed-as-a-larger-step.md).
