# A large loss at a power station passed for the trip of its unit

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** the `relief` sweep (seed 160020183), as a regression against 0.2.0: 161 MW was sized as a unit of 70 MW for 1.2 s.

**Causes.** The balance could refute an uncertain trip only by being lower. The flows had dropped the trip, but a confirmed location was kept
if the new flow differed by half, which it does without the unit's swing.

**Fix.** An excess of the balance counts against the trip's margin, and the flows may drop a trip that the balance exceeds.
Test: scenario `large-loss-imitates-trip`.

**Failed.** The balance's likelihood under both explanations did not separate them in the first 0.35 s.

**Cost.** A trip and another loss at the same bus, within 0.1 s, can also exceed the unit's output. One such pair in 299 random ones then shed 127%.
