# A later round opened unheard relays and their replacements

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** the `events_faults` sweep, seed 260030031, which held in release 0.2.0.

**Symptom.** Stuck breakers left a trip 11 MW short. The next ranks had stopped reporting at the trip, but still heard rounds. One round opened them and
four ranks above them: 111.5% in all.

**Cause.** A relay with late reports counted against a round's limit, but not toward its target. So the round went on until it had spent the whole tolerance.
The unit's output was predicted 4% too high, because governors were swinging from a load step.

**Fix.** After the first round, such a relay counts toward the target. It is replaced once it has missed a round, or has been unheard for 1 s.
At 7 times of the scenario, 4 broke promise 1 before. They now shed 102 to 105%.

**Failed attempt.** A round for only such relays was repeated on the peers' older loads, and a restarted concentrator counted its half of them as silent.
`reserve-outlasts-new-table` shed 117%.

**Cost.** Above 49.7 Hz, the remainder can wait for up to 1 s. The scenario's nadir fell by 0.13 Hz.

**Test.** Scenario `replacement-reaches-unheard-relays`.
