# Load was counted by presence, not by who heard it

Superseded by the [measured decision](measured-decision.md): the code that this entry describes is [deleted](old-decision-removal.md).

Independent model testers of the trip path found 115 to 131% shed with one relay host's link down, a collapse with that link 600 ms
slow, and 12 MW for 24 when substations reconnected with old openings. Each concentrator counted half of a feeder whenever its
partner was present, took a late report for a current one, and dated an opening at the report that showed it.

Concentrators now exchange each substation's gaps, and the one that hears it counts it wholly. A report over 200 ms late is ignored.
A relay reports how long its breaker has been open. Of 24 varied reconnections, 22 broke before and none after.
Tests: `CountsSubstationsOnceIfOneConcentratorDoesNotHearThemInTime`, `substations-reconnect-with-old-openings.toml`.

A review found that the 200 ms limit silenced the whole fleet at a uniform delay of 250 ms: 5 MW for 26, against 28 at 0.2.0. The limit
existed because a late opening was replaced by the clock. The roster now waits while a slow link still delivers readings, and the limit is
300 ms, beyond which no frame is assembled. Test: `CountsEveryRelayAndAwaitsItsOpeningIfAllReportsAreLate`.
