# A retired feeder's outage never ended

**Found by** an independent tester of the upgrade, with software devices.

**Symptom.** `zomara outages` said "1 continue" with no feeder open, and minutes, energy and compensation grew without limit. The feeder had
been restored under `c057425`, which logged no closing, and retired (3 of 3); or a crew had opened it before it was retired (2 of 2).

**Cause.** A reading with a lower count than the log means that the log is ahead. A retired breaker is never read, so its count stays 0.

**Fix.** A retired feeder has no outage in progress. One with no closing counts toward SAIFI and as missing.

**Rejected,** on paper. Ending the outage at the retirement: the store cannot tell the two cases apart, so a feeder that was restored within minutes would be charged until the upgrade.

**Cost.** The time from a last opening to the retirement is in no total, and the report marks that with ≥.

**Test.** `OutageAccounting.OutageOfARetiredFeederDoesNotContinue`.
