# The retirement steps stranded a shed feeder

**Found by** an independent model tester of online changes.

**Symptom.** The manual said to make a feeder unsheddable and then restore it. The restore was refused as
`opened_externally`, beside the cause `operator`.

**Cause.** An unsheddable feeder has no close coil, and shared the exclusion of an external opening.

**Fix.** The exclusion is `unsheddable`, and the steps protect and restore the feeder first. Keeping its close coil was
rejected: a gateway must write no coil of an unsheddable feeder.

**Cost.** A feeder that is already in that state is closed on site, or after a revision that makes it sheddable again.

**Tests.** `Restore.NamesTheExclusionOfAShedFeederThatBecameUnsheddable`.
