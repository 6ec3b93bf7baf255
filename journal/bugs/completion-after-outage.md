# Concentrators did not complete a cut that relays made in an outage

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** the developers, in 43 studies of a loss in a short outage. Two shed 87 and 89.7%.

**Cause.** The loss had no round, so the concentrators treated its cut as late, and postponed the rest to damp the governors' swing. At the
deadline, the course of frequency had drifted below the amount that was open.

**Fix.** Nothing is postponed once the size of an outage's loss is final and relays have shed two thirds of it. Those studies shed 93 and 97%.

**Test.** Scenario `relays-shed-too-little-in-outage`.

## Still open

| Case | Cause | Failed attempt |
|---|---|---|
| `loss-in-outage-is-undersized`, 85% | The outage hides the change of the line losses, so 90 MW measures as 70 to 78. A trip of 70 MW in a weak area measured as 95, and shed 121% before telemetry | A further error of 8% until telemetry gave that trip 109%, but lowered another nadir from 48.78 to 48.71 Hz. Of 52 studies, 9 failed before and 8 after |
| `trip-in-short-network-outage`, 114% | Some relays take the trip of G04, 80 MW, for that of G03, 101 MW. The result is the same if the network never returns | Concentrators sent summaries as soon as an outage ended. That gave 105%, and 3 of 43 other studies then left a cut-off relay closed that had to open. Two broke promise 1 either way |
