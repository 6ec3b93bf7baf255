# One large feeder changed the load of all others

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** an independent model tester of the shed, on real processes: with equal feeders of 1.4 MW and one of 148 MW far beyond the cut,
a plain trip shed 113%.

**Cause.** Concentrators exchange each rank's load in one byte, scaled to the largest. Equal feeders all rounded in the same direction.
On the built-in grid the errors cancel.

**Fix.** Each rounding error is carried to the next bin, so a concentrator's sum through any rank is within half a step. The message is unchanged.

**Test.** `LargeFeederBeyondTheCutDoesNotChangeTheSumOfTheOthers`.
