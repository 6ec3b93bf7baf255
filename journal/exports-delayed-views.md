# Exports delayed views

**Found by** a model's review of the project's own records, and confirmed by a tester of clients.

**Symptom.** Twelve accounts that exported 192,000 entries left 3.0 to 3.6 s between views.

**Cause.** Round-robin over accounts put one export of each account between two views.

**Fix.** Each cycle serves all queues of views and commands, and one read. After a slow read, reads pause for up to 0.2
s.

**Cost.** Simultaneous exports take longer. One export still blocks the thread for about 0.5 s.

**Tests.** `RequestQueueTest.ViewsAlternateWithTheReadsOfAllAccounts`.
