# A restart of the simulated plant opened feeders

**Found by** an independent model tester of the operator's tools: 2 to 7 feeders opened in 3 of 8 restarts by `apply`.

**Cause.** The new plant is at its initial dispatch and at nominal frequency. Relays saw that step across the short gap of a process's restart, and
some fitted it as a trip.

**Fix.** The plant's first sample follows its saved time by 3 s, so the gap is 4 to 5 s. No feeder opened in 12 restarts.

**The relay's rule** is [fixed too](step-across-a-gap.md).

**Rejected.** Saving the whole dynamic state: it does not apply to changed grid files, or to an external simulator.

**Cost.** Relays have no samples for that time. A plant that has been stopped for 5 s starts at once.

**Test.** `PlantDaemonRealTime.RestartLeavesAGap*`.
