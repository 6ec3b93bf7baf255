# An omitted founder that still led replaced later writes

**Found by** an independent model tester of the store's fixes.

**Symptom.** A founder was cut off as the only voter, and omitted by `start-without`. The others confirmed a tag and
restarted. When the link returned they joined the founder, and the tag was lost with every disk intact.

**Cause.** A member joined any leader, whatever its own log held. A single voter never loses its leadership.

**Fix.** Unless a majority of all members serves, no member joins a leader whose term is below any member's. That leader
stops, and a cold start compares the logs. With five members, three voters make this check while they serve, since two of
them are a quorum. A learner compares its copy only with a voter of its leader's term: the tester saw it choose the omitted
founder for ever.

The tester then let an empty disk join the omitted founder before the intact one had started. So an empty disk waits for an
unknown one, unless the founder serves or an operator has omitted that member.

**Rejected.** Comparing terms always: an old disk with a higher term would stop a healthy store.

**Cost and limits.** A member reads its disk before it joins a cluster that does not serve yet. An omitted founder and a
disk from before its omission are two old disks, a majority of three, and can still replace the third.

**Tests.** `RecoveryRealTime.OmittedFounderThatStillLeadsReplacesNothing`,
`MembershipRules.NoMemberJoinsALeaderOfAMinorityThatALogSupersedes`,
`MembershipRules.EmptyDiskGivesAFounderNoMajorityWhileAnotherDiskIsUnknown`,
`FiveMembersRealTime.LearnerComparesItsCopyWithNoOmittedFounder`.

The remaining limit was later ended: see [histories-by-evidence.md](histories-by-evidence.md).
