# Relay unread disk

- **Found by** an independent model tester, on real processes.
- **Symptom:** A cut-off relay with an unreadable disk shed its protected feeder.
- **Cause:** A failed read counted as no block.
- **Fix:** It blocks until the first table. An empty disk or a silently truncated write-ahead log is not detected.
- **Tests:** UnreadDiskBlocksTheFeederUntilTheFirstTable.
