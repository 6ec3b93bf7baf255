# Moving a substation to another host lost openings

**Found by** an independent model tester, on real processes with `counter_point`.

**Symptom.** A breaker opened and reclosed during the rollout. The old relay had synced its record, but the log never listed it.

**Cause.** The servers' update cuts a moved relay off, because it gets a new key. The new host's gateway took its count from the log, and had no
baseline of the device's counter.

**Fix.** Each gateway reports its saved counts and baselines to the coordinators. The leader adds them to its answer to a gateway that starts,
and the new relay logs each missing count. This also covers the time in which neither host reads the breaker, and a gateway that lost its disk.

**Rejected.** Keeping the relay's key: servers would count a relay that their rounds cannot reach, and a retired host would stay trusted.

**Cost and limits.** Up to 8 datagrams every 0.5 s from each gateway to each coordinator. The opening's cause and time stay on the old host.
Without `counter_point`, an opening is still missed if it
is reclosed between the two hosts' updates, or if the old host is removed in the same revision.

**Later.** The reports were only in memory, so a leader that started after the old gateway had stopped had none, and the opening was lost. The same held
for a gateway whose disk had failed. The leader now stores them, at most once a second and only after a change, in about 18 bytes for each breaker. They are
a field of the settings record, like the open lines. A stream of their own was the first plan, but a coordinator of an earlier build refuses a head with
more streams, which would have stopped it during an online upgrade.

**Tests.** `DeviceMonitor.ReportedCounterOutlastsARestartOfEveryCoordinator`, `BreakerBank.GatewayOnAnotherHost*`, `DeviceMonitor.AnswersWithTheCounters*`. On real processes the opening is logged when it
precedes the old host's update, with or without a counter, and with one when it follows it.
