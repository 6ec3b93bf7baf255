# IEC 104 lost a line's state that it had confirmed

**Found by** an independent tester of the connectors, on real processes.

**Symptom.** A master wrote that a line was open, and got a positive ACTCON. If its coordinator died 0.3 s later, or the
servers restarted after the commit, the line was in service again until SCADA happened to repeat it.

**Cause.** Only the connection held the write until the next complete scan. And a scan lists every open line, which it took
from the coordinator's copy of the store: a restarted coordinator had not loaded that yet, and posted an empty list.

**Fix.**

- `LineWrites` holds the confirmation until the store has the state, and refuses the write after 8 s.
- A master may wait for that answer before it writes anything else, so a scan cannot be what carries the state. Telemetry
  can now have lines and no units, and the station posts that at once.
- A post takes the other lines from the newest telemetry that the coordinator has received, or else from the store. With
  neither, nothing is posted. The received list is newer than a follower's copy of the store, which could otherwise undo a
  write that another coordinator had just confirmed.

**A second find.** Another independent tester dropped the datagram that forwards such a post, and killed the leader before the
next scan. A coordinator that had missed the post preferred its own older list, and undid the write in 3 of 3 trials. The store
now has the time of the telemetry that last changed the lines, and an older list replaces nothing.

**Rejected.** Repeating the previous scan with the new line: a new connection has none, and old outputs with a new date can
refute a trip. A command of its own, like `zomara lines`: every scan would overwrite it.

**Cost.** A line's ACTCON waits for a commit. In an outage of the store it is negative, and a coordinator that restarts then
posts no scan. During an upgrade, a leader of the previous release ignores a post with no units, and takes the state from
the next scan.

**Tests.** `ControlTest.LineIsConfirmedOnlyOnceCommittedAndNeedsNoScan`, `LineIsRefusedIfTheStoreDoesNotCommitIt`,
`ReversedLineIsNotConfirmedByTheStateBeforeBothWrites`, `CoordinatorThatMissedALinesPostDoesNotUndoIt` and
`RestartedCoordinatorPostsNoScanBeforeItKnowsTheOpenLines`.
