# A second trip on an old table

Superseded by the [local decision](../local-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** an independent tester of the shed decision. With no network, G03 tripped 21 s after G01. Relays opened 108 to
194 MW for 67, and the island blacked out. With 46 relays cut off, a second trip shed 125 to 133%.

**Cause.** A relay discarded its incident after 9.9 s, and with it the only record of the first trip. Its swing model,
signatures and step responses still had that unit's inertia, so the steeper fall read as a larger loss.

**Fix.** `LossIdentifier` keeps each trip that the relay or a round has named, until telemetry is newer. The unit is no
candidate, frequency responses are scaled by the ratio of inertias, and their error grows with that ratio. The swing model omits the
unit and the shed load. A relay also remembers that the network was down. It then waits for no fleet in an emergency, or in a fall
that would pass the minimum.

| 18 studies of two trips 11 to 22 s apart, no network | Broken | Collapses |
|---|---|---|
| Before | 11 | 2 |
| Scaled responses | 7 | 0 |
| Wider sizes, and less evidence required of a scaled signature | 5 | 0 |
| No wait for a fleet that is known to be absent | 3 | 0 |

These seeds guided the work. On 18 fresh ones, 13 broke before and 7 after, with no collapse in either.

**Failed attempts.** Trusting every fit once the network had been down, with the full amount at the deadline, gave 114 to 133%.
Halving the added error gave 111%. Scaling alone took `blackout-second-loss` to 48.70 Hz: the old over-estimate had hidden
that relays waited until 49.19 Hz for a fleet that they knew to be absent. Subtracting the present loss's own shed from the
load moved top-ups by a feeder, and broke `blackout` seed 4.

**Cost.** The second loss is relieved later, because more of it is left to top-ups.

**What remains.** A trip changes how its neighbours swing, which no scale factor describes. At night G04 after G03 sheds
two thirds, and after G01 a quarter too much. Exact sizes need signatures for each pair of units.

**Tests.** Scenarios `blackout-second-trip-after-incident` and `cut-off-relays-second-trip`.

## Completing the second shed from frequency

Two losses 10 to 18 s apart with no network (`cut_off`, harness) still broke a promise in 42 of 153 runs, and now in 21.

- Top-ups counted the imbalance that the first incident had left. They now subtract what was measured before the loss.
- They trusted the first size whatever its error. That error now counts, and an outlier's weight rises smoothly.
- A slow second loss gets 85% of its quartile at first, and a large top-up leaves a fifth to the next.
- A relay that identified no loss made no top-up. It now adopts the measured imbalance.
- A fit in the changed grid may have twice the error.
- The emergency rule answered the swing after a shed. It now needs a new trough.

Smaller first steps for a *first* loss gained nothing: 0.92 of the quartile traded over-sheds for under-sheds. A lower threshold
for concluding that the network is down opened relays beyond a working fleet's amount.

**Tests.** Scenarios `blackout-neighbour-trips-next`, which was a known failure, and `blackout-largest-trip-comes-second`.

## The first step was too large

Real processes shed 111 to 112% of G03 after G01, and 12 of 21 noise seeds over-shed in the harness.

**Causes.** No top-up took part, so the [smaller top-ups](top-ups-with-no-network.md) only moved a marginal result.

- Sizes from the model of the earlier grid were a tenth too large. The ratio of 85% for that error applied only to a slow loss. An urgent one got 107%, although frequency stayed above 49.5 Hz.
- The fit at the deadline raised the amount if it was 15% larger, so relays acted on the larger of two rough sizes.

**Fix.** After an earlier incident, the ratio rises from 85 to 107% between 1.3 and 2.3 times the urgent RoCoF, net of any surplus. A size from telemetry keeps 107%.
A later size must be 35% larger. Five real runs of five then shed 96 to 100%.

| Harness, two losses 10 to 22 s apart | Broken | Over-shed | Under-shed | Under 48.8 Hz |
|---|---|---|---|---|
| G03 after G01, 21 noise seeds | 12 to 2 | 12 to 2 | 0 | 0 |
| 170 further pairs | 33 to 30 | 14 to 8 | 11 to 12 | 6 to 7 |

**Cost.** The second nadir is 0.03 Hz lower on average. If the largest unit trips second, buses that undersize it shed less: one such run fell to 48.78 Hz.

**Failed attempts.** The larger threshold alone left 9 of 14 over-sheds. The ratio by the upper quartile left 3 of 14.

**Test.** Scenario `blackout-second-trip-is-not-oversized`, which was a known failure.
