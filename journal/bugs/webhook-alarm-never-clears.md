# A cut-off follower's webhook alarm never cleared

**Found by** an independent tester of the connectors, and again by that tester's random history of faults.

**Symptom.** A follower that was cut off from the store posted a critical `table_stale`. The leader never had that alarm, so no clearing followed.

**Cause.** A coordinator forgot what it had sent as soon as it knew a leader again, and left the clearing to that leader.

**Fix.** It keeps each such alarm, and posts its clearing once it knows a leader and no longer lists the alarm as active.

**Rejected,** on paper. Sending nothing without a leader: an outage of the whole store would then page nobody, and a follower cannot tell the two apart.

**Cost and limit.** After a real outage, each coordinator posts a clearing, and the new leader does too. A follower that restarts in between posts none.

**Test.** `Webhook.CutOffFollowerClearsItsAlarmWhenItReconnects`.
