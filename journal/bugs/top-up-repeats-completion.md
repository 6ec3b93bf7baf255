# Cut-off relays repeated the fleet's completion

Superseded by the [local decision](../local-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** the known failure `load-ramps-down-on-cut-off-relays`, which shed 117%, and by the `cut_off` sweep.

**Cause.** If only the cheapest relays are cut off and the loss is small, they hold the whole amount and see no fleet. The fleet adds the remainder
after 2.9 s. The relays measured from 1.1 to 3.6 s, which hardly shows that, and added it again.

**Fix.** If its amount is under 14% of the load, a relay leaves a remainder of under 30% to its second measurement.

**Evidence.** Of 70 other losses of 41 to 85 MW with those relays cut off, 2 passed 110% before, and 1 after. With no network, a harness broke 19 of 600
either way.

**Failed attempt.** Making all relays measure at the same times changed nothing: 37 of 792 broke, against 36.

**Cost.** With no network, the last part of a loss under about 100 MW is relieved after 5.6 s in place of 3.6 s.

**What remains.** The first step alone sheds 114% if most buses take G06 for G05, or G04 for G03 (`trip-in-short-network-outage`), and no relay has failed.

**Tests.** Scenarios `load-ramps-down-on-cut-off-relays` and `two-trips-with-cheapest-cut-off`, which were known failures.
