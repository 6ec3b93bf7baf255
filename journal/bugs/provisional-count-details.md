# Details of an opening were logged under an older count

**Found by** the authors of the device gateway, by reading. Unit tests of the relay confirm it.

**Symptom.** A gateway had lost its disk, and a breaker opened before the leader had told it the true count. The opening's
time or cause could merge into the older log entry with the provisional count, and its own entry lacked them.

**Cause.** An earlier fix renumbered one record: the relay's own, if it had a cause and the breaker was still open. It left
the neighbours' records, every closing, and an opening that had been reclosed.

**Fix.** While a breaker is both unknown and unsaved, every relay holds its records of that breaker apart from the log. They
could not be written then anyway. When the gateway corrects the count, all of them move by the same amount.

**Limit.** Those two flags also describe a failed disk during an outage of the device. If the gateway then finds a missed
opening, the held details move to it.

**Tests.** `UnknownBreakerTest.NeighboursTimeFollowsACorrectedCount` and `DetailsOfAReclosedOpeningFollowACorrectedCount`.
