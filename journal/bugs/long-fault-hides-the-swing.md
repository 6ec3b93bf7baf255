# A cut-off relay took a line fault for a change of its measurement's source

Superseded by the [local decision](../local-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** an independent model tester. A unit trips, and 0.09 s later a fault blocks a cut-off relay for 0.88 s. The relay stayed closed within the first 60%. A fault of ordinary length did the same.

**Cause.** The rule for [a step across a gap](step-across-a-gap.md) expects a swing after a loss and its shed. The fault outlasted that swing, and frequency then varied
by under 0.03 Hz. The fit named the right unit, and was not confirmed. The rule for a voltage collapse took no part, because frequency stayed in the steady band.

**Fix.** That rule does not apply if an undervoltage has blocked a sample since the onset.

**Evidence.** Of 14 seeds, 6 broke before and 1 after. That one also breaks without the rule, and is not traced. With faults of ordinary length, 10 of 13 of the tester's cases broke before, and none after.

**Cost.** A change of source during an undervoltage can open a cut-off relay, as it could before that rule.

**Test.** Scenario `cut-off-relay-is-blocked-after-trip`.
