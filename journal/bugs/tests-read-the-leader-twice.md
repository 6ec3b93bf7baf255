# Browser tests read the leader twice, from two coordinators

**Found by** CI: `batteries.test.ts` failed 2 s after a cold start, because `status.leader` was an index and then null.

**Cause.** The leader had not changed. `zomara status` prefers the first coordinator that is synchronized, so two commands can
reach two coordinators. After a cold start they reach the store at different times. One whose first read precedes the election is
synchronized with an empty store, and names no leader until its own campaign fails. Polling all three every 25 ms showed
that disagreement in 3 of 5 starts, for up to 150 ms:

| Time | Coordinator | `is_synchronized` | `leader`, `term` |
|---|---|---|---|
| 3.24 s | 0 | true | 0, 1 |
| 3.26 s | 1 | true | null, 0 |
| 3.42 s | 1 | true | 0, 1 |

The command itself showed CI's failure in 1 of 142 starts on 8 cores: coordinator 2 named itself at 1.14 s, and coordinator 0 answered
with term 0 at 1.18 s. It did not in 101 starts on saturated cores, where a command takes longer than the disagreement.

A view may be 2 s old, so the product is right. No start showed a resignation or a second term.

**Fix.** `waitForLeader` in `web/tests/stand_in.ts` asks each coordinator, and returns the leader that all of them name in one poll.
It also waits for their first table, which two tests read right after the election. Seven browser tests use it, two of which had
read the leader once and assumed that it was known. The IEC 104 test had the same assumption.
