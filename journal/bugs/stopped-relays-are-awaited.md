# The fleet waited a second for relays that had crashed

**Found by** the developers, in sweeps of `relief` with basic wiring. The 99th percentile of relief was 1.1 s.

**Cause.** The concentrators could not tell a crashed or paused relay from a cut-off one, so all their load was reserved until the cut-off relays' deadline.
Above 15 to 19% of the loss, that load leaves no room between relief and the tolerance.

**Fix.** With no backup trip, each relay resets its watchdog on the process bus at every sample, and reports whether one neighbour's has stopped for over 260 ms.
That neighbour is then replaced. [reserved-load.md](../reserved-load.md) has the design, the options and the measurements.

**Cost.** One bit of a report's alarms and one field of a reading, which earlier releases ignore. One more store and one more load of shared memory for each sample.

**Tests.** `SilentLoadStudy.ReplacesStoppedRelaysBeforeTheDeadlineOfCutOffOnes`, which took 1,241 ms, `RelayWatchTest`, and cases of `ShedLedgerTest` and `SelectRank`.
