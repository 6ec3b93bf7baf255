# A restart of the simulated plant opened feeders

**Found by** an independent model tester of the operator's tools: 2 to 7 feeders opened in 3 of 8 restarts by `apply`.

**Cause.** The new plant is at its initial dispatch and at nominal frequency. Relays saw that step across the short gap of a process's restart, and
some fitted it as a trip.

**Fix.** The plant's first sample follows its saved time by 3 s, so the gap is 4 to 5 s. No feeder opened in 12 restarts.

**Still open.** The relay's rule is unchanged. In replays on small-island, with ten noise seeds each, a step of 0.1 Hz opened every time across a gap of 0.06 or
0.1 s, and so did 0.045 Hz with a 1% fall of voltage. With no gap, or one of 0.2 to 4 s, none did. A short gap hides that the fall has already ended, and a PMU's
failover or a brief loss could give such a trace. No change of that rule was tried (`KnownIssueRelayReplay`).

**Rejected.** Saving the whole dynamic state: it does not apply to changed grid files, or to an external simulator.

**Cost.** Relays have no samples for that time. A plant that has been stopped for 5 s starts at once.

**Test.** `PlantDaemonRealTime.RestartLeavesAGap*`.
