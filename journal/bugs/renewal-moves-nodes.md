# `init --renew` moved nodes away from their data

**Found.** An independent model tester of the records reordered the hosts and renewed. The store started empty, and a
gateway lost its counts.

**Cause.** A renewal numbered nodes by the file's order, with no knowledge of the running deployment.

**Fix.** `--renew` takes `--from`. Without it, `zomara up` gives a renumbered member its host's data, and a founder
corrects its own peer URL. A host that has other relays' data and lacks its own refuses to start.

**Rejected.** Requiring `--from`: a renewal is also the way out after the previous output is lost.

**Tests.** `StoppedHostUpdate.Ren*`, `RecoveryRealTime.MembersKeepTheirDataUnderNewIndexes`.
