# Damage that checksums could not see replaced intact disks

**Found by** an independent model tester of the store's fixes.

**Symptom.** With wrong element counts in the founder's leaf pages, a cold start overwrote both intact disks. A flipped
`consistent_index` blocked the start. Values of earlier releases had no checksum at all.

**Cause.** A value and its checksum are neighbours in the file and vanish together. Nothing checked that the data was
complete, and no second copy was consulted.

**Fix.** A stopped member reads its database itself, checks the page layout, and replays its log in memory. The entries
after the database's last write must change nothing, which exposes a lost suffix or a wrong applied index. It publishes a
digest for each of its last entries. If the founder is the damaged one, an intact log covers everything that the founder has
applied, so the digests overlap, and a majority decides. The founder's etcd must then serve the replayed digest. A
learner checks its copy's pages and compares each value with another voter's. The leader gives old values the checksum on
which a majority agrees.

Flipping each header bit and a sample of the others showed what a member's own checks miss: a checksum's key that turns
into a new key. So between two differing copies, one with every checksum wins (undetected-bit-flip.md
has the later checks). member.toml has a checksum too, because a
flipped `format_version` stopped the member. A second tester found that a disk whose reads fail never reported its state,
which blocked every cold start; it now counts as empty.

A damaged or full disk still reports its last committed write. If no usable log has it, the store waits for an operator.

**Rejected.** etcd's `HashKV` needs a running quorum, so the copies would be gone before it could run. A scratch etcd on
each member hangs on the same damage, and applies uncommitted tails that legitimately differ. A digest kept by the writer
needs the values that a range deletion removes.

**Cost and limits.** The supervisor depends on bbolt's file format, and reads the database and the log once more at a cold
start. A learner reads the store once from another voter. If two copies differ, both hold values of an earlier release that
pass their own checks, and the third is too old to compare, the store waits for an operator and discards nothing.

**Tests.** `RecoveryRealTime.FounderWith*`, `*UncheckedValue*`, `DamagedDiskWithTheOnlyCopyOfAWriteIsNotReplaced`,
`ReplayNoticesEveryFlippedBitThatChangesTheData`, `UnreadableLogDoesNotBlockTheOthers`,
`VoterThatLosesAChecksumDoesNotKeepALearnerOut`, `MembershipRules.*Majority*`, `MemberDiskTest.FlippedBit*`.
