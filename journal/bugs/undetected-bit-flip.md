# A member's own check missed some flipped bits

**Found by** `RecoveryRealTime.ReplayNoticesEveryFlippedBitThatChangesTheData`, in one of several runs. It samples offsets, so the
file's layout decided whether it showed.

**Symptom.** Flips in adjacent bytes changed the replayed data without `DamagedData`. Only the digest differed.

**Cause.** Flipping every bit of the used bytes in ten layouts changed the data unnoticed in nine, in up to 147 of 20,360 flips.

- In the key `consistent_index`, or in its value. An applied index before the first write passed the backward check, and the log
  was applied twice. The first run's database is lost, but only this key gave four adjacent bytes.
- In a record's key, if it became a key that was written later and the original had an earlier, equal value.
- In a NOSPACE alarm, which changed which puts were refused.

Other flips added a key, from a checksum's record, or raised the last revision.

**Fix.** The reader checks etcd's own invariants above the compaction revision: revisions are consecutive, and each put increments its
key's version. A record must have its canonical size, and a value's checksum must be under that value's checksum key. The replay
refuses an applied index before the database's newest write, and alarms that contradict the log. In 13 layouts, each of 391,128 flips
is now detected or leaves the digest unchanged.

**Cost and limits.** Two more passes over the log at a cold start. An applied index that moves between two identical unconditional
writes can still pass. So can damage to a value of an earlier release, until it has a checksum. The members' digests reveal both.

**Tests.** `StoredReplica.EveryFlippedBitIsDetectedOrChangesNothing`, on four stored data directories, each of which failed before. The
first test has its assertion again.
