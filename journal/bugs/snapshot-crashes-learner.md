# A leader's damaged snapshot kept a member out for ever

**Found by** `tools/faults/check_store_history.py`, with three members and seed 910901.

**Symptom.** After bits were flipped in the running leader's database, a restarted member never rejoined. Nothing was lost.

**Cause.** The damage was in a record that the leader no longer read. The learner's etcd panicked as it loaded the snapshot, before
the step that checks the copy and asks the leader to verify its own.

**Fix.** A learner whose etcd exits or hangs checks the snapshot that it received, and reports damage in the same way.

**Rejected.** Asking after every failure: a learner with a full disk would pause the leader every 30 s.

**Cost and limits.** One more read of the snapshot after a failed join. Damage that stops etcd and passes the supervisor's checks would
still need the leader's restart; none is known.

**Tests.** `RecoveryRealTime.LeaderWhoseSnapshotCrashesALearnerIsReplaced`.
