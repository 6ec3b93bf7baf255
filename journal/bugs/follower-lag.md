# A follower served state over 1 s old

**Found by** an independent model tester of operator histories.

**Symptom.** Cut off from the store, it omitted a confirmed tag for up to 1.3 s. The documented lag is 0.4 s.

**Cause.** Reads used the 1.5 s timeout that decides whether the store is reachable.

**Fix.** A read needs a lease, or a poll sent at most 0.4 s before it arrived. It waits up to 0.35 s for one, and then
gets 503. Refusing at once would fail healthy reads, since the poll period is also 0.4 s.

**Cost.** Reads of stored state fail up to 1.1 s sooner in a store outage.

**Tests.** `Service.FollowerServesNoStoredStateOlderThanItsDocumentedLag`.
