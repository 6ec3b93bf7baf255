# Fixed stages opened together after a gap in every relay's samples

**Found by** a model tester of the shed, who paused every relay and concentrator across the largest trip.

**Symptom.** The fleet resumed at 48.05 Hz and a round shed 135 MW of 170. Before those breakers had taken effect, fixed stages opened another
286 MW, and every unit tripped on over-frequency. An outage of the process bus that ended 0.6 s after the trip did the same.

**Cause.** A relay that missed its threshold lowers it to 0.2 Hz under its reading. From 0.9 Hz/s the RoCoF lead exceeds that, so the stage
operates at once. That is harmless for a few relays. If all have missed the fall, every passed stage has the same threshold.

**Fix.** After a gap, a stage waits a further time in proportion to its depth, as if frequency passed the stages at 2 Hz/s. Deeper stages then measure
the effect of the round and of the first stages.

| 50 trips of G01 in a gap that ends 0.6 to 2 s later; 22 with no concentrator | Collapses | Largest shed of the others |
|---|---|---|
| Before | 41 | 139% |
| 3 Hz/s | 15 | 137% |
| **2 Hz/s** | 15 | 118% |
| 1.3 Hz/s | 15 | 115%, and down to 78% with no concentrator |

**Cost.** A stage is inactive for up to 0.56 s longer after a start or a gap.

**What remains.** Frequency passes 48.8 Hz within 1 s of that trip, so no rule can keep the limit if no relay runs until then. The remaining collapses
have the deepest falls. Units trip 0.2 s after 47.5 Hz, and the first opening needs 0.3 s of samples and breaker travel.

**Tests.** `FixedStageElement.ResumesInTheOrderOfTheStagesAfterAGapInAFall`. The known failure `whole-fleet-pauses-at-trip` asserts
the under-frequency, and that the grid does not collapse.
