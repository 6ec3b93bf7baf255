# After an archive and a restart, a rotating outage began with the customers who were off last

**Found by** an independent model tester of the clients.

**Symptom.** A plan's order changed from the oldest opening first to the rank order.

**Cause.** An opening's time came from the event log, or else from memory.

**Fix.** It comes from the outage ledger if an archive has removed its log entry.

**Cost.** One lookup for each such feeder in each switching step.

**Test.** `Commands.OpeningKeepsItsTimeAfterAnArchiveAndARestart`.
