# Lost operations were logged again too late

**Found by** the offline check of `tools/promises/check_upgrade.py`. It waited 20 s after the restore of a backup, as the manual says, failed, and had been eased to 40 s.

**Cause.** The leader scanned every 10 s from its election, and logged what two consecutive scans found missing. After a start of every host, the first
scan comes before some breakers have been read. Those were found at 10 s and logged at 20 s, and the election itself takes 3 to 4 s.

**Fix.** The leader scans every second, and logs a breaker's missing records 10 s after it first found them. The check waits 20 s again.

| 460 relays, one run each | Recovered records committed, after the hosts' start |
|---|---|
| Before | At 14 s and 23 s |
| After | At 14 s |

**Cost.** One pass over the feeders each second, for each of the two logs.

**Test.** `ClosingLog.RecoversAClosingTenSecondsAfterANewLeadersFirstReading`.
