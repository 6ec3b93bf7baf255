# Frequency left the band after generation had returned

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** an independent model tester, as a regression: 51 MW stopped in a fault and returned, and the governors swung under 49.8 Hz after 10 s.

**Cause.** A recovery shed was limited by the net deficit, which was zero. The case had held only because the return was sized too low,
until [its baseline was corrected](small-loss-after-shed.md).

**Fix.** Any amount up to the loss is within the promise, so a recovery shed may also use half of the returned generation, and at most 15 MW.

**Test.** Scenario `swing-after-returned-generation`.
