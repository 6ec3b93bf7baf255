# A store member with a blocked disk counted as healthy

**Found by** an independent model tester of the store's fixes, with a frozen file system.

**Symptom.** `store status` exited 0, and the restart that it permitted stopped the store. With five members, a learner
kept choosing that member to compare its copy with.

**Cause.** etcd answers status calls from memory, and names its last leader.

**Fix.** A voter reads through Raft twice a second. After 5 s without an answer it reports no leader and closes its client
port. A learner tries each voter in turn. `start-without` also omits a member that answers but never finishes starting.
The random history then showed it return for a leader that had lost its quorum, so it now waits for a commit.

**Cost.** Two small reads a second on each member.

**Tests.** `MembershipRules.LostMemberThatNeverFinishesStartingIsOmitted`. Freezing a disk needs root, so the stall is
tested by the step `block_disk` of `tools/faults/check_store_history.py`.
