# Replaced relays opened on a round that one concentrator still repeated

**Found by** an independent tester. Paused relays were replaced while one concentrator was isolated. It kept broadcasting the
first round, which reserved their load. They resumed, opened on it, and 122 to 130% was shed.

**Cause.** A relay took the expired round of any one summary for the newest.

**Fix.** Two concentrators must report the round, or one for 130 ms, with no later round from any.

**Cost.** A reconnected relay opens up to 40 ms later.

**Tests.** Scenario `concentrator-repeats-old-reservation`; `Protection.FollowsTheReservationOfOneConcentratorOnlyIfNoOtherReportsALaterRound`.
