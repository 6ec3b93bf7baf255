# A retry without `issued_s` undid a later command

**Found by** a review of the journal's own limits ([delayed commands](delayed-commands.md)).

**Symptom.** A client sent a restore with no `issued_s` to a leader that had paused. Its retry reached the next leader after another operator's
shed, ended that shed and closed its feeders.

**Cause.** A command without `issued_s` counted as issued when it executed.

**Fix.** It counts as issued when it reaches the leader. In the 10 s after a failover, one that can close a breaker or overwrite a setting counts as
issued when the previous leader last committed, which is the earliest time of an attempt that this leader did not execute.

| Option | Result |
|---|---|
| Require `issued_s` | Rejected: it breaks every client that omits it, also with no failover |
| Date from the previous leader's last table | 5 of 20 seeds of `RandomFaults` refused a new setting, because of one that followed that table. The last command now counts too |
| Date every kind of command so | Rejected: a new abort, shed or tag could be refused. A new field check was void after a restart, which failed a test |

**Limits.** No coordinator can tell a later retry, or one after an archive, from a new command. A field check is dated at its arrival.
`KnownIssueDelayedCommand.LateRetryWithoutAnIssueTimeEndsALaterShed` shows the first.

**Cost.** For 10 s after a failover, a new restore with no `issued_s` leaves the openings since then, and is `superseded` by a shed since then.

**Test.** `DelayedCommand.WithoutAnIssueTimeUndoesNothingThatFollowedAFailover`.
