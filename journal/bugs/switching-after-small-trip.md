# Load switching after a small trip was shed

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** an independent model tester: 26 MW for a trip of 22 MW and 5 MW of switching. Any excess of the balance over a trip's telemetry counted.
It now counts only if it exceeds 7.5 MW by two standard deviations. Plain thresholds of 7.5 and 9.4 MW failed, because the estimate passed each
for one sample. Test: scenario `switching-after-small-trip`.
