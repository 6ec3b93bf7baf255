# A short outage ended a manual shed

**Found by** an independent model tester of operator histories.

**Symptom.** After 1.1 s with no relay reachable, the shed stopped with `insufficient_load`.

**Cause.** An empty list of candidates did not distinguish unreachable feeders from none.

**Fix.** The shed waits while an unreachable feeder could be opened, up to its 60 s timeout.

**Cost.** None measured.

**Tests.** `CommandRace.ManualShedOutlastsAnOutageOfEveryRelay`.
