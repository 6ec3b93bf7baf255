# A gateway's takeover waited for threads of low priority, and for the disk

**Found by** the authors, in repeats of `DevicesRealTime.MixedProtocols`. An independent tester of the connectors had seen
gateways stall exactly at a trip, and one takeover of 1.2 s.

**Symptom.** The standby killed a stalled gateway in a shed, and became active 1.3 s later. Its host's feeders stayed closed,
and dearer ones replaced them.

**Cause.** The kernel releases a process's lock and ports when the last thread that shares its descriptors has exited.

- A dump of a killed gateway's threads showed a zombie, and one runnable thread: the log's, at a normal priority. Real-time
  relays occupy every core in a shed.
- A thread in `fsync` cannot be killed, and the counters are saved at every trip. This was found by reading.
- The thread that saves the counters also held the trackers' mutex at a normal priority, so a shed could block the gateway's
  real-time threads behind it. This was found by reading too, and has no test.

**Fix.** The standby gives each thread of the gateway that it has killed its own priority. The saving thread has the gateway's
priority, and its own table of descriptors. A lock on the data directory orders its last write before its successor's first.

**Rejected.** Taking over without the lock, after the kill: the ports of spontaneous PMUs would still be bound.

**Tests.** `GatewayLockTest.KilledHolderExitsAtTheStandbysPriority` and
`GatewayLock.IsReleasedWhileTheThreadThatSavesCountersRemains`.
