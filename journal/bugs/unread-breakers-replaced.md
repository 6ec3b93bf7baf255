# Substations that opened unseen were replaced

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** an independent tester: 81 MW opened for a trip of 48 MW, with the three cheapest substations cut off (2 of 2 real runs).

**Causes.** Nobody could read those breakers. Their opening showed only as a new jump, and a round replaced them before it was sized.
Afterwards the trip's telemetry raised the deficit again by the measurement's error. A concentrator that adopted another's first round
before it had a size reserved nothing.

**Fix.** While unread breakers are within the cut, no round follows an unsized jump, and the measured surplus needs no proof.
Every concentrator computes the reserve at its own first size. Silent relays stay reserved until their deadline, also before any has opened.

**Cost.** Crashed relays within 75% of a loss are replaced after 1.9 s instead of 0.5 s, unless their load is over 0.3 Hz/s.

**Test.** Scenario `cheapest-substations-cut-off`. In 10 variants the amount holds.
For a loss with no unit, only a lower bound of the measured remainder is added (scenario `unread-breakers-leave-a-remainder`).
