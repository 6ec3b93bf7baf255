# A member's own check misses some flipped bits

**Found by** `RecoveryRealTime.ReplayNoticesEveryFlippedBitThatChangesTheData`, in one of several runs.

**Symptom.** Flips in adjacent bytes changed the replayed data without `DamagedData`. The digest still differed from the intact one.

**State.** Open, and not traced. The test samples offsets, so the file's layout probably decides whether it shows.

**Test.** That test skips as an expected failure when this shows. Restore its assertion with the fix.
