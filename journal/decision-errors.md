# Wrong answers of the connected decision

The [measured decision](measured-decision.md) broke about 1% of the scenarios in the fleet rig, and 3 to 13% in studies of `events_faults`, `short_circuits` and `substations`.
Each failure on seeds from 701000000 was traced. About half of those in studies were a cut-off relay's. The rest had the causes below, and almost no two shared one.
A figure is the named case, before and after that one change. *Full* wiring has unit meters and backup trip, and *basic* has neither.

## Meters

| Cause | Change | Before | After |
|---|---|---|---|
| The balance confirmed a false trip by any recent loss | The flows refute a claim at its second sample, unless a recent step at its bus may be a fault that cleared | `false-meter-trip-beside-silent-loss` 220%; `substations` 701000136 126% | 112%; 100% |
| The balance confirmed one by a fault that had not been classified yet | It waits for the classification. The flows must also differ from a running unit's by 2.5 of their errors, which alone changed nothing | `short_circuits` 701001043: 23 MW with no loss | None |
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
| A ramp's drift between its steps entered no step | It belongs to the step before it | `events` ramps, full: p90 relief 646 ms | 147 ms |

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
| Frames waited at most 0.6 s for an overloaded fleet | 1 s, as long as a table arms a late relay | `severely-overloaded-relay-hosts`, full: a collapse | 48.71 Hz and 104% |
