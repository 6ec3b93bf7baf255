# A host's restart lost the counts that a failed disk had not saved

**Found by** the authors, as the limit of [an earlier fix](unsaved-counts-in-failover.md).

**Symptom.** A gateway's disk failed, a breaker with no counter opened and reclosed, and the host restarted. The opening was
never logged.

**Cause.** Relays log no unsaved count, and the gateway reported only saved counts to the coordinators.

**Fix.** It reports every confirmed count. The leader already adds those reports to its answer to a gateway that starts, and
the relay logs each missing count once the disk works. The opening has no time or cause.

The leader also stores the reports, so they outlast its own restart: see [a moved substation](moved-relay-lost-opening.md).

**Not a bug: a reset counter.** The manual said that a reset or replaced counter makes the log drop openings. A gateway keeps
its own count, and takes only steps from the device's counter, so the log's keys never go back.
`BreakerTrackerTest.OpeningAfterAResetOrReplacedCounterGetsANewCount` shows that. Only a simulated plant that loses its saved
state raises `breaker_counter_reset`.

**Test.** `BreakerBank.ReportsAnOpeningThatAFailedDiskHasNotSaved`.
