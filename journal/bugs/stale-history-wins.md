# An omitted member or a used restore replaced later writes

**Found.** An independent model tester of the operator's tools lost a tag when a member that `start-without` had omitted
returned, and when one disk was put back from an image taken just after `store restore`.

**Cause.** A founder added a constant to its term, which the absent member could have added more often. A restored disk
outranked every log for ever.

**Fix.** Such foundings take the time in microseconds as their term, if that is higher. A restore records the time in
the same unit, and any log of that term or a later one supersedes it.

**Rejected.** Trusting the history on most disks: one current, one old and one omitted disk look the same as one stale
and two current ones. A list of used restores misses one that was omitted and never used.

**Cost and limits.** Histories that share no disk are ordered by the hosts' clocks, which must be right to within the
time between the operator's two commands.

**Tests.** `MembershipRules.LaterFoundingOutranksAnyNumberOfEarlierOnesByAnAbsentMember`,
`MembershipRules.RestoreOutranksOnlyClustersFoundedBeforeIt`.

The remaining limit was later ended: see [histories-by-evidence.md](histories-by-evidence.md).
