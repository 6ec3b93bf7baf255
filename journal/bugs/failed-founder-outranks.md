# A founder that failed after `start-without` replaced later writes

**Found by** a model's reading of the membership rules, and reproduced on real members.

**Symptom.** Member 0 led alone and was cut off. After `start-without 0`, member 1 sealed its log with a later term and failed
before member 2 had joined. Member 0 returned, member 2 joined it, and they confirmed five writes. At the next cold start
member 1's log won. All five were lost, with every disk intact and no loss mark.

**Cause.** Only the founder's disk recorded the new term, so nothing kept member 2 from an earlier leader.

**Fix.** As in a Raft election, a founder that cannot see every member first has its term saved by a majority, in member.toml.
It counts as their own term, so they join no earlier leader. With `--accept-data-loss` every member that answers saves it.

**Rejected,** on paper. Ranking logs by their last client write: a restore must win with none. Joining only a founder whose
founding the member saw: `start-without --accept-data-loss` must let a member join that starts later.

**Cost and limits.** One more synced file and poll in such a cold start. If the founder fails, the store waits for it or for
another `start-without`. A member of 0.2.0 cannot save the term, and is not waited for. If member 2 also loses its disk, the
case remains; `start-without` requires the other disks to be intact.

**Tests.** `RecoveryRealTime.FailedFounderOutranksNoWriteThatFollowsAnOmittedFoundersReturn`,
`MembershipRules.FounderThatOmitsAMemberNeedsThePromisesOfAMajority`.

The remaining limit was later ended: see [histories-by-evidence.md](histories-by-evidence.md).
