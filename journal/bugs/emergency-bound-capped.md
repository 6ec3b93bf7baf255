# The emergency bound was too low for several losses

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** a unit test: for a deficit of 170 MW, the bound stayed at 75% of the largest unit.

**Cause.** A larger imbalance was left to the next round, also if frequency would pass its minimum before that.

**Fix.** The cap applies only if the next round comes in time. Lifting it always had over-shed second losses ([limits-of-one-bus.md](../limits-of-one-bus.md)).

**Result.** In a harness with no network and 100 sets of two or three trips of 180 to 340 MW, under-sheds fell from 25 to 22, and most nadirs rose by up to 0.1 Hz.
Over-sheds stayed at 7. Collapses stayed at 17, with one cured and one new.

**What remains.** 93 of those runs pass 48.8 Hz, before and after. No signature describes two trips at once, or one among openings, and a round of the emergency rule takes 0.44 s.
Its whole bound in place of 70%, with no wait for a new trough, cured 2 of 55, and was not kept. Known failure `blackout-two-close-trips`.

**Test.** `SwingModel.ImbalanceBoundExceedsTheLargestUnitIfNoTimeIsLeftForAFurtherRound`, which was a known issue.
