# A stalled log stopped nodes and the supervisor

**Found.** An independent model tester of the operator's tools confirmed that another user's full pipe stopped every
coordinator, and found that `zomara up` never supervised if it started on a full pipe.

**Cause.** Such a pipe, or a file, cannot be written without blocking. The supervisor's first lines bypassed the log
sink.

**Fix.** For those outputs the sink writes to a private pipe, and a thread copies it. The first lines use the sink.

**Rejected.** `poll` before `write` races with the other nodes, and says nothing about a file.

**Cost and limits.** One thread for each process, with those outputs only. A kill can lose the last line.

**Tests.** `NonBlockingLogSinkTest.DoesNotWaitForAnOutputThatCannotBeReopened`,
`StoppedHostUpdate.SupervisionStartsWhileTheOutputIsFull`.
