# One full disk kept a healthy member out

**Found.** An independent model tester of the operator's tools saw no store for over 60 s after a cold start with one
full disk.

**Cause.** etcd permits one learner. The failing member kept its entry between attempts.

**Fix.** A failed join removes its own learner. A disk error no longer ends the member's process, so its retry delay
grows.

**Cost and limits.** A join still waits up to 2 s for a lower index. An earlier, single rejoin of over 9 s after a full
disk was never reproduced, and may have another cause.

**Tests.** `RecoveryRealTime.MemberThatCannotJoinFreesTheLearnerSlot`.
