# Returning load opened feeders

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

An independent model tester of plain losses found it. The frequency rules ignored the recorded drop, and a return after 15 s was a loss.
They now allow for it, and a step with the drop's bus and size is a return for 50 s. The cost is that a true loss with that bus
and size is not shed. Harness: 65 of 200 broke, now 2. Tests: scenarios `load-returns-after-23-seconds` and `returning-load-undershoots`.

Silent substations can merge the bus into different zones at the drop and at the return (`events_faults` 92000036), so zones now
only have to overlap. Test: scenario `load-returns-in-another-zone`.
