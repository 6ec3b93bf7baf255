# `store start-without` succeeded although the store did not serve

**Found by** an independent tester of the operator's tools, with a nearly full disk.

**Symptom.** The command exited with 0, and the store did not serve until the omitted member returned.

**Cause.** The command waited only for a leader. The founder leads alone, and the other member had no space for the copy with which it joins.

**Fix.** If the remaining members are a majority, the command waits until they serve. After 2 minutes, the longest that a member may take to catch up,
it fails, shows each member, and names the disk space. A minority cannot serve, so there it still returns, and says so.

**Cost.** The command returns about a second later.

**Test.** `HistoryRealTime.StartWithoutFailsWhileARemainingMemberCannotJoin`, in which an occupied port prevents the join.
