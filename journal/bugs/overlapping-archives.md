# Archives and backups destroyed data

**Found.** An independent model tester of the operator's tools ran two archives at once, and 2,000 entries were in
neither the file nor the store. `store backup` replaced any file. After two archives the log was out of commit order.

**Cause.** Pages were read by offset while the other command trimmed, and files were renamed over their target. A second
checkpoint put its entries before the first one's.

**Fix.** Pages overlap by one record, and a mismatch restarts the read. Both commands publish their file with a rename
that cannot replace. A checkpoint sorts by commit time.

**Tests.** `OperatorCommands.Archive*`, `Capacity.OpenFeedersStayInCommitOrderThroughTwoTrims`,
`RecoveryRealTime.RestoredBackupReplacesNewerAndEmptyDisks`.
