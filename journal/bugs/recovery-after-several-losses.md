# Recovery spent a tolerance that two losses did not leave

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** a sweep, seed 140020104. Two losses of 264 MW in all were sized at 275 MW, and recovery took the shed from 272 to 294 MW.

**Causes.** The limit of recovery allowed for the error of only the last loss's size. A growth of 12 MW also made that loss count as a ramp,
whose limit comes from the course of frequency: 288 ± 16 MW.

**Fix.** The limit uses the variance of all sizes. The course of frequency replaces them only if the growth exceeds its own error, or it has contradicted them. The scenario sheds 107.6%,
and frequency still recovers in time. It failed at 1 of 7 times before, and at none after.

**Cost.** Recovery has less room after several losses. `stress` seed 320630090, with three, now lacks one feeder and dips just under 49.8 Hz after its deadline.
Two other seeds of those 100 no longer over-shed, by this or another change of the rounds.

**Test.** Scenario `two-large-losses-with-failed-nodes`.
