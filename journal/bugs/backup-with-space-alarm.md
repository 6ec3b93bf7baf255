# A backup from a full store was restored, and the store never started

- **Found by** an independent model tester of the operator's tools, on real processes, in 2 of 2 runs.
- **Cause:** The snapshot keeps etcd's NOSPACE alarm, so the founder could not write the loss mark. Only a founded member cleared the alarm.
- **Fix:** The founder waits for compaction, defragments and clears the alarm. `start-without --accept-data-loss` takes the same path.
- **Test:** `RestoresABackupThatHasASpaceAlarm`.
