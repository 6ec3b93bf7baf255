# Load that dropped in a fault and returned opened feeders

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** an independent model tester: 47 MW returned after 6.5 s, and 3 feeders opened at 49.4 Hz. The emergency rule leaves returned load to
the governors, but recognized only a drop with a single jump. A confirmed drop in a fault now counts, with the size that the balance gives.
Test: scenario `load-dropped-in-fault-returns`.
