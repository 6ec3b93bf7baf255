# Wrong answers of the connected decision

The [measured decision](measured-decision.md) broke about 1% of the scenarios in the fleet rig, and 3 to 13% in studies of `events_faults`, `short_circuits` and `substations`.
Each failure on seeds from 701000000 was traced. About half of those in studies were a cut-off relay's. The rest had the causes below, and almost no two shared one.
A figure is the named case, before and after that one change. *Full* wiring has unit meters and backup trip, and *basic* has neither.

## Meters

| Cause | Change | Before | After |
|---|---|---|---|
| The balance confirmed a false trip by any recent loss | The flows refute a claim at its second sample, unless a recent step at its bus may be a fault that cleared | `false-meter-trip-beside-silent-loss` 220%; `substations` 701000136 126% | 112%; 100% |
| The balance confirmed one by a fault that had not been classified yet | It waits for the classification. The flows must also differ from a running unit's by 2.5 of their errors, which alone changed nothing | `short_circuits` 701001043: 23 MW with no loss | None |
| A loss at the same sample confirmed one, because its flows kept those of the claim from being exact | With no fault, the nearer of the two cases decides | `substations` 701008078: 115% | 103% |
| A meter that returned after an inferred trip took its unit from the candidates, so another unit replaced it | The meter confirms the trip. One that returns reversed is rejected, whatever it read before | `substations` 701008054 collapsed | 97% |
| A second rejection of a meter replaced the first, so a second of reversed readings entered the balance | Rejections merge | `substations` 701000125 collapsed | 99% |
| The model lags a ramp of 43 MW/s by more than the meter's tolerance | Only a jump against the model rejects a meter, and a trip's size includes the lag | `metered-trip-in-fast-start` 155% | 96% |

The first version of the lag took a sag's low reading for one, and shed 47 to 86% of four trips.

## Sizes

| Cause | Change | Before | After |
|---|---|---|---|
| Line losses follow the previous fit's sizes, which an undetected jump had spoiled | The fit repeats until they agree | `false-meter-trip-beside-silent-loss` 112% | 103% |
| The bound of the unmetered generation included the losses of the source that it bounded | It is taken before the step has a bus | 187 MW for a source of 93 | 153 MW |
| The error of a sum of steps was used without the insignificant steps' share of its mean | Those steps correct the released ones by their covariance | `loss-inside-silent-substations` 88% | 96% |
| A relay that was heard again in a sag corrected its load by a factor of up to 2 | The correction waits for a normal voltage | `relays-return-in-sag`: 10.5 MW for 19.6 | 19.6 MW |
| Five swinging buses were excluded as faulty sensors | Many buses with small errors are a swing, with no jump too | `loss-at-power-station-is-oversized`: sized at 110 MW of 155 | 153 MW |
| An undetected ramp passed for line losses of several times their nameplate, which the next trip then removed | The coefficient stays within its physical range | `events_faults` 701008095: 111%, with a step of 30 MW that was none | 101% |
| The ramp of a step that had left the fit entered the next step too | It stays a drift in that step's baseline | `generation-ramp-then-trip` 111% | 100% |
| A ramp's drift between its steps entered no step | It belongs to the step before it | `events` ramps, full: p90 relief 646 ms | 147 ms |

Large losses near the two largest stations are still sized up to 13% too high, by the error of their line losses (`series-of-losses-is-oversized`). A step's Mvar measure R/X, which halves the error of the
line losses (0.37 to 0.19 of them, in 92 losses). Used in the filter, that took the 95th percentile of 100 sizes from 4.7 to 3.9% and fixed none of three failures, so it was dropped.

### The swing of the models averages out

A model's error after a fault was a first-order process, so its mean fell only with the square root of time. But it is the power of a rotor that stays
synchronous, so its integral is bounded. It is now a damped oscillator with no steady part, beside a first-order error of 30% of its size.
The table has the 68th and 95th percentiles of the size's error in %, for 80 losses each of 20 to 130 MW with no meters, from seed 701100000.

| Loss in a | First order, at 0.6 s | At 1 s | Oscillator, at 0.6 s | At 1 s |
|---|---|---|---|---|
| Sag | 3.5, 7.3 | 3.2, 11.2 | 3.7, 7.0 | 2.7, 8.4 |
| Short circuit | 10.7, 19.8 | 5.5, 12.8 | 8.3, 14.3 | 5.0, 10.9 |
| Gap | 5.6, 12.4 | 5.0, 11.0 | 5.5, 11.6 | 2.8, 7.3 |

Frequencies of 1.0 and 1.6 Hz in place of 1.3 gave nearly the same. A loss inside three silent substations stays 5% too low at the 68th percentile, mostly where
the zone has a unit: its model sees an interpolated jump, which is smaller than the real one.

## Releases and top-ups

| Cause | Change | Before | After |
|---|---|---|---|
| The fall that a resistive fault causes confirmed an error of the playback | Such a fall counts from the clearing, and an unsized step starts no recovery | `short_circuits` 701001005: 31 MW with no loss | None |
| The remainder of a large loss passed for a switched line's losses | The whole step is compared | `half-of-generation-returns`: nothing for 22 MW | 23 MW |
| A line that opened at a clearing passed for one that had been open | After a fault the raw flows decide | `short_circuits` 701002003: 13 MW with no loss | None |
| A step was released at the first sample after a clearing, with an error of 49 MW | It must be sized within 20% | `imitations` 701002213, basic: 163% | 122% |
| The rule for a voltage collapse fired in the exciters' swing | It needs a voltage that has not been high since the step, and a complete cut | `loss-at-power-station-is-oversized` 158% | 105% |
| A top-up for a ramp aimed at the edge of the band | It aims half way to nominal | Ramps, basic: 5 of 112 broke | 0 of 220 |
| A loss in a fitted oscillation was absorbed by the oscillator | Its jump of phase is detected, as after a fault | `loss-after-oscillation` 80% | 92% |
| A fall from above nominal, or in a swing, confirmed a small step or a lasting imbalance | After a fault it counts from nominal, and never from above the band. From nominal for every step, `small-loss-in-manual-shed` shed nothing | `slow-recovery-in-oscillation` 11 MW and `collapse-after-manual-shed` 15 MW with no loss | None |
| An urgent frequency released any doubtful trip, also where a resistive fault had caused it | The trip needs odds of e^3, or e^8 after a fault | Small island, basic: 4 collapses with no loss in 215 `short_circuits` | None of those |
| A size just after a clearing has heavy tails | Its bound is twice as wide for 0.5 s | `imitations` 701002213 and 701004222, basic: 122% and 124% | 107% and 112% |
| Two unresolved steps 0.9 s apart were -60 and +73 MW | They merge at any distance | `short_circuits` 701004081, basic: 34 MW with no loss | None |
| A voltage that slid under a held loss was ignored after a trip, and silent load stayed reserved | The slide counts in a fault, and ends the reservation | `trip-after-held-loss`, basic, collapsed in the rig | Held in the rig; the study still collapses |
| One coefficient for all lines made a source's line losses too certain | 20% of their change is added to its error | `relief_second` 701002102: 110.5% | Held |
| The error of silent relays' load lowered the limit after they had been replaced | It counts only while they are reserved | 8 losses of 25 to 70 MW, basic: 86 to 89% | 6 hold |
| Once a partial return was sized exactly, the limit left no room to fill the ranks below a cut-off relay | For that alone, it includes the returned generation, up to half of the safe surplus | `cut-off-relays-see-a-partial-return` broke the order | Held |
| Frames waited at most 0.6 s for an overloaded fleet | 1 s, as long as a table arms a late relay | `severely-overloaded-relay-hosts`, full: a collapse | 48.71 Hz and 104% |

Three attempts failed. To release a doubtful trip only after a matching fall of frequency removed the same collapses, but its wait of 100 ms took three station trips in 135 under 48.8 Hz.
To hold a step after a clearing until its error was under 5% fixed both over-sheds, but took the nadir of a plain case from 49.67 to 49.40 Hz, and its relief to 7.7 s.
A bound that narrows three times later near the minimum changed none of 15 failures in 240.

## A resistive fault and a lost source

A fault that drew less than the unmetered generation passed for its loss, at any bus. No profile has both, so no rate showed it, but every grid with much solar generation would.
The two differ in the flows before the step. A line's Mvar losses change by twice its reactance, times its earlier flow, times the change of that flow.
`test_source_flows` projects the unexplained Mvar on the pattern that a source at the bus would leave. The share was 0.8 to 1.5 for most losses, and -0.5 to 0.5 for most faults.

The table has 80 purely resistive faults of 120 ms and 20 to 130 MW, at random buses, with a larger source at another random bus (seeds from 701104000, full wiring, in the rig).

| Rule | Broken |
|---|---|
| No test | 74 |
| A share under 0.5 waits 0.5 s | 25, and it delayed 2 to 13% of real losses, nearly all under 100 MW |
| A share that is not clearly over 0.5 waits 0.2 s, and only one that is clearly too low waits 0.5 s | 9 |

Relief for 120 `relief` scenarios stayed at 101 ms at the median and 156 ms at p99. A regression that also fitted R/X and the loads' Mvar, and so could use the step's own bus, was twice as noisy.
An allowance for the flows of other sources made the test too lenient, because the real source is then one of them: 17 of 40 broke.

## Beyond any permitted shed

In `collapse-after-manual-shed`, `large-loss-at-low-voltage` and `large-load-drop-before-loss`, the lowest voltage is under 0.6 pu and machines are slipping before any loss.
The first grid swings apart in 33 s with no event at all. Every collapse in 670 fresh `relief_second` scenarios was the oracle's too.
