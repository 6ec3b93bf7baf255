# Opening attribution

- **Found by** independent model testers, on real processes.
- **Symptom:** Undelivered trips claimed external openings, and delivered ones were logged as external or under an old count.
- **Cause:** The relay did not know whether its command was delivered, or that a count was provisional.

**First fix, which failed.** The gateway published an unexplained opening as unknown for 500 ms. A relay that was paused for
1.5 s missed that, logged a crew's opening as `operator`, and `restore --all` closed it. An acknowledged trip on a stuck breaker,
followed by an outage and a crew's opening, did the same with no pause. Each showed in 1 of 1 runs.

**Fix.** The verdict is now state: a flag beside the count, saved with it, which lasts until the next opening. The simulated
plant sets it for local switching. Modbus alone cannot tell the stuck case from a good trip before an outage: both are an
acknowledgement, a gap and an open contact. The time at which the feeder's load stopped does, so the gateway uses it. It also
shows an opening that preceded the write. Repeats extend the relay's timeout, and details follow a corrected count.

**Cost.** With neither a poll nor a load measurement in time, Zomara's own opening has the cause `unknown`, and must be restored
by name. For a crew's opening just after a write, see local-opening-after-trip.md.

**Later.** A tester closed and reopened a shed feeder locally during a device outage, with no counter, and `restore --all` closed it. After a
failover the load's evidence was ignored, and on a slow device so was a brief closing whose samples followed the poll. Both are fixed. With the PMU down too, the inputs equal those of a breaker that stayed open. Such a
feeder is now restored only by name: see unobserved-breaker.md.

**Tests.** `PendingCommandTest.OpeningInAnOutage*` replaces the test of the 500 ms interval. Also `TripExplainsNoOpeningThatPrecededIt`,
`PausedRelayDoesNotClaimAnUnexplainedOpening`, and `check_random_history.py`.
