# The webhook

**Problem.** An alarm must reach a pager once, also across a failover, and above all when the store is down.

| Option | Result |
|---|---|
| Every coordinator sends what it sees | Rejected on paper: three copies with different times, and a cut-off coordinator reports faults that do not exist |
| The cursor of an IEC 104 master | Rejected on paper: an alarm has no commit time, so each failover would repeat a minute of events |
| The leader commits the last delivered event of each alarm | Chosen. With no leader, coordinators send only the alarms that explain that |

The project's own HTTP client takes only addresses and the cluster's authority, so the webhook uses libcurl.

**A wrong guess.** The leader's `webhook_failing` was expected on every coordinator, because it is committed. A follower lists an alarm as cleared unless it has the
condition itself, so followers now copy that condition.
