# The feeders of a cancelled rotating outage joined an alarm under an old date

**Found by** an independent model tester of the clients.

**Symptom.** After a cancellation, `load_shed` grew from 1 to 4 feeders with the same `raised_s`. The webhook got no event, and an older
acknowledgement covered all 4.

**Cause.** The alarm is dated by its newest opening, and the plan's openings were older than the alarm.

**Fix.** The switching state records when a plan last released openings, by its end or to a named shed, and such an opening counts from then. Dating
every spread by the present was rejected, because coordinators would disagree on it.

**Cost.** None measured.

**Test.** `DelayedCommand.AcknowledgementDoesNotCoverTheFeedersOfACancelledOutage`.
