# A renewal from five members to three lost a tag

**Found by** a model's reading of `init --renew`, and reproduced on real hosts.

**Symptom.** A tag was confirmed on members 2, 3 and 4. The renewal kept 0 and 1, and added a new host. The store started
without the tag.

**Cause.** One empty disk is a minority of three, but with the two removed disks it is a majority of five. The guess that a
plain reduction loses writes was wrong: any three of five disks hold each confirmed write.

**Fix.** member.toml records how many members the cluster had. A cold start counts removed members as lost disks, and waits for
an operator if those are a majority. With the previous files put back, the tag was there.

An independent model tester then found that `start-without` accepted this loss without `--accept-data-loss`. It now counts the
removed members too.

**Rejected.** A check in `init`: it sees no disks, and no previous deployment without `--from`.

**Cost and limits.** A disk of 0.2.0 has no count until its member has run this release. A kept disk that was also rolled back
looks like one that lagged.

**Tests.** `RecoveryRealTime.TwoDisksOfFiveMembersStartThreeMembersOnlyWithALossMark`.

The remaining limit was later ended: see [histories-by-evidence.md](histories-by-evidence.md).
