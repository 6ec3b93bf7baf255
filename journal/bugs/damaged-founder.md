# A damaged database spread, or blocked a cold start

**Found.** An independent model tester of the operator's tools flipped one bit in the founder's database: a tag moved to
another feeder on all disks. With a zeroed header, the store never started.

**Cause.** The founder was chosen by its log alone, and etcd's data pages have no checksum.

**Fix.** Each put also stores a CRC under a second key. The founder, each learner and `backup` verify them. A learner
that receives damage keeps its data and asks the leader to verify itself. A member that fails verification, or three
foundings in a row, reports an empty disk. It keeps its files, and tries again if nobody else can found.

A member.toml that cannot be parsed also counts as an empty disk (`DamagedMemberDisk.*`).

**Rejected.** Comparing members' hashes cannot decide between two copies. A checksum inside the protobuf would be copied
stale by coordinators of the previous release, which keep unknown fields.

**Cost and limits.** Twice the keys, and one read of the whole store for each start of a member. Checksums alone missed
other damage: see damaged-page-structure.md.

**Tests.** `RecoveryRealTime.FounderWith*`, `RecoveryRealTime.WritesWithoutChecksumsAreNoDamage`.
