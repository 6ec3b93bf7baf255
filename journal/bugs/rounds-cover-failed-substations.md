# Rounds spent the tolerance on feeders of failed substations that could not open alone

**Found by** the developers, in a sweep of `links`. Five of 32 losses with no unit took 0.6 to 1.1 s, because their rounds stopped at 85 to 89%.

**Cause.** A substation that fails at the loss may have lost only a datagram, so the first rounds covered all its feeders. It might then have followed them, so each
stayed reserved, although a cut-off relay opens only within 85% of the loss. A quarter of the reserved load was beyond that reach.

**Fix.** If unheard load prevents relief, a round excludes the unheard feeders beyond the reach. One that is heard within 200 ms joins the live round.
[reserved-load.md](../reserved-load.md) has the options and the measurements.

**Cost.** In such an incident, a healthy feeder whose datagram was lost opens one frame later. If every failed substation is only cut off, the amount is nearer to the limit: 105% for 102% in the test.

**Tests.** `SilentLoadStudy.RelievesALossBeforeCutOffSubstationsOpen`, which took 1,034 ms, `SilentLoadStudy.OpensExcludedFeedersInOrderOnceTheyAreHeard`, `IsReliefBlocked` and cases of `SelectRank`.
