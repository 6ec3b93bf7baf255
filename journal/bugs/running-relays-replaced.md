# Cut-off relays that were known to run were replaced, and then opened

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** a developer, in random studies with a block of cheap relays cut off.

**Symptom.** With the 46 cheapest relays cut off, G02's trip shed 146%, and G03's 139%. That is one loss within the fault budget.

**Cause.** Silent load over 0.3 Hz/s was replaced after 0.5 s, as if its relays had crashed. Half of them had opened by then, and those
that could still send were reporting. The rest distrusted their first fit, and opened at their deadline.

**Fix.** If some of the silent relays have opened, or most of their load still reports, `LateReservation` waits for the deadline while
inertia alone keeps frequency above its minimum. Crashed relays are replaced as soon as before.

With the events shifted in time, 12 of 12 studies of those two cases shed 135 to 146% before, and 100 to 104% after. Of 120 random large losses
with the cheapest cut off, 2 broke a promise before and after: one over-shed became a relay that stays closed. Fresh seeds of `protection` (200), `cut_off` (100) and
`relief` (100) gave the same verdicts.

**Cost.** Relief takes 1.8 s in place of 0.7, and the nadir is up to 0.17 Hz lower. `ShardLoad` has one more field.

**What remains.** In 9 of those 12, a relay within the first 60% now stays closed, because its own fit is too small without the replacements' openings.
Relays that are cut off both ways and of which none opens early still look crashed: see [second-trip-after-shed.md](second-trip-after-shed.md).

**Tests.** `Study.RunningCutOffRelaysAreNotReplacedBeforeTheirDeadline`; known failure `cheapest-cut-off-relay-stays-closed` (see [shed-taken-for-a-return.md](shed-taken-for-a-return.md)).
