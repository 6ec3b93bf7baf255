# The 257th unacknowledged opening lost its details

**Found by** the authors, as a limit.

**Symptom.** A relay that was cut off for over 256 openings of its breaker logged the later ones with no time, cause or load, and stopped reporting the breaker.

**Cause.** One limit bounded three things: the memory, the resent messages, and the work in each sample, which visits every entry.

**Fix.** Later records are synced as usual, and then wait in a backlog that no sample visits. They are sent as the oldest 256 are acknowledged. The backlog
holds 16,384, which is more operations than a breaker is built for. Neighbours keep the limit of 256, because the breaker's own relay has the details.

**Cost.** About 4 MB for a full backlog, by estimate.

**Test.** `EventLogTest.EveryUnacknowledgedOpeningKeepsItsTime`, with 768 openings and a restart.
