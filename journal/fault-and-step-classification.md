# Classifying faults and steps

The concentrators' [power balance](../docs/estimator.md) steps at a loss, but also at a fault, a sag, a gap in the samples and a switched line.
This entry records how each is distinguished from a loss and sized. The code is in `src/concentrator/estimation`.

Counts are of broken scenarios in the fleet rig (`tests/concentrator/decision/fleet_rig.hpp`), with no unit meters unless stated. The rig has
no network faults, and excludes short circuits that lose synchronism with no shed. **The counts before the last section come from the scenario
sets that were used for tuning**, so they show what a mechanism changes and are not rates. Sets grew during the work, so denominators differ.

## Replay at the clearing (`sag_removal`)

A fault upsets the playback of every unit, and a loss within it was sized from the upset models. They are now restored to their state before
the onset and replayed. A short circuit is physical, so the replay uses the raw phasors. A scripted sag moves the phasors and no rotor, so the replay
subtracts it, as measured at the onset or the clearing. The misfit of the flows decides between physical fault and sag, and the slip between rotor
and bus decides between the edges. The replay's error is 10% of the swing for a sag, 30% for a short circuit and 70% where the bus is unreadable.

| Loss within 100 ms of a sag | Broken |
|---|---|
| No replay | 26 of 150 |
| Replay alone | 28 of 150 |
| With the test of Kirchhoff's law below | 15 of 150 |
| With the edge chosen by slip, and unresolved steps merged | 8 of 300 |

With meters, the same set went from 11 of 200 to 2 of 300. Choosing the edge by the flows alone failed. An error of 5% gained nothing (10 against 8 of 300).

## Shallow sags violate Kirchhoff's law (`network_check`)

A shallow sag can have the phase jump of a loss. A real event leaves the power balance of every bus with no unit intact, except its own.
The test takes the sixth-largest standardized residual at those buses, after placing one source. Real losses gave at most 1.7 and most sags at least
3.6, and the threshold is 1.9. A grid with too few such buses uses the slip instead. False openings in sags with no loss fell from 5 of 200, with 4 collapses, to none.

A root mean square of the residuals failed for a trip in a sag, and during sheds. Assuming the source at the step's bus classified 8% of second trips as faults.

## Forced oscillations (`oscillation_fit`)

A step with no jump of phase is *gradual*. The Kalman filter tests an oscillator of four states against a ramp, and a gradual step is not released
while the oscillator fits. Losses in an oscillation went from 30 of 100 broken, with 6 collapses, to 4. False openings in an oscillation alone went from 12 of 100 to none.
The fit does not replace `OscillationFilter`: without that, 9 broke.

## Slowly recovering phasors

Phasors that recover over seconds left a step of 10 to 35 MW. It was shed when frequency later wandered, in 12 of 80 `quiet` scenarios. A step in a fault is now
refuted if frequency has not answered it within 2.5 s, and a small one waits while a voltage recovers. Of those 12, which were used for tuning, one still opens feeders.

## Smaller mechanisms

| Case | Mechanism | Broken, before and after |
|---|---|---|
| A loss in a gap in the samples | The error is measured after the gap, and voltages locate the loss | 11 and 3 of 100; with meters 9 and 2 |
| A line that is open and unreported | It is removed from the power flow | 10 and 7 of 80; with meters 10 and 6 |
| A partial loss at a site | The lines' Mvar show what the site still produces, which sets the marginal line losses | 5 and 3 of 200 |
| A held loss whose voltages slide under 0.85 pu | It is released at once | `trip-after-held-loss` holds with meters; no cost in 165 cessations |

Interpolating the balance of silent substations made it worse (7 against 4 of 77), and was dropped.

## Fresh seeds

Seeds from 900000, 200 for each profile, before the rules for slowly recovering phasors:

| Profile | No meters, no backup trip | Both |
|---|---|---|
| `events` | 6 | 1 |
| `events_faults` | 3 | 1 |
| `imitations` | 5, with 2 collapses | 1, a collapse |
| `protection` | 2 | 1, a collapse |
| `short_circuits`, of 137 | 2: a collapse and a false opening | 1, a false opening |

**The goals of 0.2% broken and of relief within 500 ms at p99 are missed.** With meters, the p99 of unit trips is 204 to 1,223 ms by profile. For losses with
no unit it is 1.5 to 2 s, because a loss in a fault waits 1.64 s for inverters to return. Two of the four collapses outside `short_circuits` are on grids that are unstable
before any loss, and at least two involve a top-up on a swinging grid.

With no meters, on a generated grid, `relief` and `protection` broke 0 of 70 each. On `examples/small-island` they broke 0 and 1 of 50, but `short_circuits` broke 9 of 64,
with 7 collapses, mostly where a station with three of its four machines trips.

## Open failures

Each has a file in `tests/sim/study/known_failures`.

- A resistive fault can pass for the loss of as much unmetered generation, with either wiring (`fault-imitates-unmetered-loss`).
- With no meters, a loss just after a bolted fault is sized within about 20% (`loss-after-bolted-fault-is-oversized`).
- About 1 in 20 losses in or after an oscillation misses the tolerance (`loss-after-oscillation-is-undersized`).
- A load drop can pass for the return of a small loss in a sag (`small-loss-in-sag-is-not-shed`).
