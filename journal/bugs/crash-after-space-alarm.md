# A crash just after `store_full` cleared stopped the store for good

**Found by** a model's reading of the log replay, and reproduced on real members.

**Symptom.** The founder applied a put that etcd had refused, in place of a later, confirmed one, and no learner accepted its
copy. If a Raft snapshot had fallen in the alarm, all three intact disks counted as damaged instead.

**Cause.** A put that NOSPACE refuses is still in the log. etcd 3.4 saves its applied index only with a change of a key or a
snapshot, but removes the alarm from its database at once. Until the next write is flushed, the database has an index from
within the alarm, and no alarm.

**Fix.** If the database lacks an alarm that the log ends after the applied index, it includes that entry. The replay starts there,
and the founder writes that index into its database before etcd starts.

**Rejected,** on paper. Closing the client ports before clearing the alarm races with a paused supervisor, and hides the alarm
from coordinators. Rewriting the refused entries needs a new checksum chain for the whole log.

**Cost.** A founder reads its log once more. The supervisor now writes 8 bytes of bbolt's file.

**Tests.** `RecoveryRealTime.CrashAfterASpaceAlarm*`. They put back a copy of the database to hit the window of about 0.1 s.
