# A swing after an outage counted as a further loss

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** a model tester of the shed. 115% was shed for a second trip in a network outage.

**Cause.** The cut was at 105% when telemetry named the trip. The playback's rotors, restarted from a wrong angle, then showed a rise of power among the openings.
That passed for a hidden jump, and the flows fitted a step of 26 MW at one bus. Hidden jumps were ignored for only 1 s after an outage, and this one came at 1.02 s.

**Fix.** After an outage, a hidden jump must exceed half of the recent steps, in place of a fifth. A smaller loss among openings raises the outage's size.
At 7 times of the scenario, 4 broke promise 1 before. They now shed 106 to 107%.

**Failed attempt.** Ignoring hidden jumps for 2.6 s missed the trip of G01 in `second-trip-after-process-bus-outage`, and frequency fell to 48.61 Hz.

**Test.** Scenario `large-second-trip-in-outage`.
