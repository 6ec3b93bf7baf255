# A loss in a line fault or a gap was shed twice

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

An independent model tester of the decision saw 244 MW open for 117 MW, and a blackout. Another saw the same after a concentrator's gap of 120 ms.

**Causes.** The clearing of a fault entered the size before it was detected. Swings after a fault passed for a second trip.
Telemetry resized one step without correcting the next. A trip just after a clearing restarted the playback inside its
jump. Openings counted only from the jump to which telemetry attributed the trip. A gap erased the ramp rule's allowance.

**Fix.** Anything beyond telemetry or an independent step must show in `measure_deficit`, a regression on samples clear of
jumps and openings. Every round passes `select_within_evidence`.

A harness with one tracker and no relay faults ran 1,000 losses in faults. These are tuning seeds.

| Build | Broken | Collapses |
|---|---|---|
| Before | 59 | 6 |
| Telemetry as the earlier step's prior; later restart | 29 | 2 |
| And the measured limit | 9 | 0 |

**Failed.** Raising the deficit to the measurement over-shed, because it drifts with load. Treating a steep fall as a longer
jump blocked the sizing of two simultaneous trips.

**Cost.** If every concentrator misses the onset, median relief rises from 704 to 1,126 ms (35 to 14 broken of 400).

**Tests.** Scenarios `trip-sized-as-fault-clears`, `fault-during-shed-imitates-trip`, `trip-just-after-fault-clears` and
`concentrator-gap-before-trip`; `DeficitTracker.KeepsTheSizeOfAStepAcrossAGapInTheOpenings`.
