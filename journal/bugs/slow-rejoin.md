# Rejoins were slow on a loaded host

**Found** by developers: `RandomFaultRealTime` exceeded a wrapper's limit of 38 s in 2 of 36 concurrent runs, and one
member once took over 9 s to rejoin after its full disk was freed.

**Cause.** No step hangs. Members join one at a time, each with a new etcd, while the others polled every supervisor each 20
to 25 ms. With six clusters of five on two cores, the supervisors used twice the CPU time of etcd.

**Fix.** A poll's period grows to a tenth of the wait, up to 250 ms. Those six runs took 136 to 140 s before, and 95 to 100 s
after, with other seeds. A step that takes over 3 s is logged.

**Not reproduced.** In 22 rejoins from a snapshot after a full disk, on two cores, the longest took 6.1 s. Up to 3 s of that is
the delay between attempts, which leaves the only learner slot to other members.

**Cost.** A wait can end a tenth later.

**Tests.** None, because no test may time it.
