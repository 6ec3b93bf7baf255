# Relay unread disk

- **Found by** an independent model tester, on real processes.
- **Symptom:** A cut-off relay that restarted with an empty, damaged or locked disk shed its protected feeder.
- **Cause:** A failed read counted as no block, and was never repeated. The same held for shadow mode.
- **Failed attempt:** Blocking until the first table. A relay with a corrupt disk then never tripped on its fixed stage, and an
  empty disk or a truncated write-ahead log was not detected at all.
- **Fix:** The block and shadow mode have a second copy in the host's runtime directory, which wins at a start. A failed read is
  repeated. `SQLITE_ERROR` counts as damage, because a damaged schema gave it and the file was never replaced.
- **Second fix:** A power loss restarts the host and is also the likeliest cause of a damaged database. The block therefore has a
  third copy, in a synced file outside the relay's directory. The later expiry wins. It has only a unit test,
  `BlockOutlastsTheLossOrDamageOfTheDataDirectory`.
- **Not fixable:** If the host restarts, its whole disk is lost and no table arrives, the relay has the same inputs as a new relay of
  an unprotected feeder, which must trip.
- **Cost:** One page of shared memory for each relay.
- **Tests:** SettingsCopy, `LockedFileIsReadOnceItIsFree`, `DamagedSchemaIsReplaced`, `BlockFromADiskThatIsReadLate*`.
- **Reviewed again** for a default that cannot close wrongly. Neither default closes a breaker. Blocking would remove the fixed stages
  of every feeder on such a host, to spare its protected ones, so the default and `KnownIssueRelayDisk` stay.
