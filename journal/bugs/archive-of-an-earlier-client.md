# A trim deleted records that its archive did not hold

**Found by** an independent tester of the operator's tools. The two races were a lead of that tester and a reading of the fix.

**Symptoms.**

1. `zomara archive` of `c057425`, run against newer servers, exited 0. The closings were in neither its file nor the store (2 of 2).
2. A write keeps its time of submission through a store outage. If it committed just after an archive's read, the trim deleted it.
3. A relay's late record adds details to an old entry. If it committed between the read and the trim, the details were deleted.

**Cause.** `POST /trim` had only a time. It did not say which logs its sender had saved, and an entry's date did not bound when a reader could first see it.

**Fix.**

1. Closings are deleted only with `should_trim_closings`. Otherwise they stay listed, with the time of their opening from the outage ledger, and
   stop counting toward `records_full` once that opening is deleted. So every earlier client still frees the log.
2. The head lists the last four intervals of over 30 s between two writes. A trim whose time is inside one stops before the write that began it. This needs nothing from the client.
3. An entry has the time of its last change, also in a checkpoint, and a trim compares that.

**Rejected,** on paper.

- Refusing a trim without the key: the requests of `c057425` and `9bd5127` are identical, so a client that does save closings would break.
- Remembering which account has read `/closings`: the console reads them under the same account, and a client can fail over between its read and its trim.
- Sending the read's position with the trim: exact, but only for new clients.
- Rounding the time down to the last table: entries could not be archived while tables are withheld.

**Cost.** An archive by `9bd5127` saves the closings and leaves them in the store, until one by this build. The head grows by up to 80 bytes.

**Tests.** `OutageAccounting.TrimDeletesClosingsOnlyOnRequest`, `Trim.ClosingsThatOutliveTheirOpeningsUseNoCapacity`,
`Trim.KeepsAWriteThatCommittedAfterTheArchiveRead`, `Trim.KeepsAnOldEntryThatHasNewDetails`,
`OperatorCommands.ArchiveTrimsThroughALeaderThatRejectsTheKeyForClosings`.
