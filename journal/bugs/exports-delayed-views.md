# Exports delayed views

**Found by** a model's review of the project's own records, and confirmed by a tester of clients.

**Symptom.** Twelve accounts that exported 192,000 entries left 3.0 to 3.6 s between views.

**Cause.** Round-robin over accounts put one export of each account between two views.

**Fix.** Each cycle serves all queues of views and commands, and one read. After a slow read, reads pause for up to 0.2
s.

**Other scans.** With 199,000 entries and 100 incidents, in CPU time of one run each:

| Entries | `/incidents`, before and after | `/trim`, before and after |
|---|---|---|
| Timed | 0.16, 0.27 s | 0.08, 0.09 s |
| Untimed, within the incidents | 0.92, 0.39 s | 0.09, 0.11 s |
| Untimed, after them | 1.65, 0.35 s | 1.56, 0.44 s |

The last row exceeded the leader's lease of 1.2 s: each incident looked up each untimed entry's predecessor in a map. The scan now
keeps each feeder's last entry, and a lost load's table is found by binary search. A test counts the lookups; the binary search has none.

**Cost.** Simultaneous exports take longer. One export still blocks the thread for about 0.5 s.

**Tests.** `RequestQueueTest.ViewsAlternateWithTheReadsOfAllAccounts`, `IncidentScan.*`.

**Later: status 429 after an export.** A log of 200,000 entries is about 25 MB, or 3 s of an account's read budget, so its console was
refused for 2 s. A read now costs the shared budget at most a third of its burst, and its whole size only on its own route. Repeated
exports of one route stay at 8 MB/s; an account that alternates large routes can now take 8 MB/s on each. Test: `LargeExport.*`.
