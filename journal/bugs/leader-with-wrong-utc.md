# A leader with a wrong UTC stopped the tables for an hour

- **Found by** an independent model tester of [wrong-utc-at-start.md](wrong-utc-at-start.md), on real processes. The earlier build has it too.
- **Symptom:** One of three server hosts restarted with its UTC an hour ahead, and its coordinator won an election. Every relay was then on
  its fixed stage, even after UTC was corrected, and a trip fell to 58.27 of 60 Hz.
- **Cause:** Its own host's concentrator made it eligible. It committed a table that was planned an hour in the future, and no later table was due.
- **Fix:** With real devices, until a message from another host proves its sample clock, a coordinator does not lead, unless its host has a majority of the
  store. It also plans no table, unless its host has relays. So it withholds only what needs another host anyway.
- **Second fix:** The tester then showed that such a leader dated a field check in the future, where it would cover later incidents. A leader that may
  plan no table now refuses field checks (`LeaderWithAnUnsharedClockRefusesAFieldCheck`). It reaches no relay, so it could restore nothing anyway.
- **Rejected:** Treating a future table as due. The table's telemetry time, its orders and the load history would still be in the future.
- **Cost:** After a host's start, its coordinator waits for that message, normally under 0.5 s.
- **What remains:** A wrong clock can still date tables if two hosts share it, or if one host has relays and a majority of the store. If it was ahead,
  tables stop for that long once it is corrected, and a field check of that time covers later incidents.
- **Tests:** `CoordinatorWithAnUnsharedClockDoesNotLead`, `LeaderWithAnUnsharedClockTakesCommandsAndPlansNoTable`,
  `UnsharedClockPermitsOnlyWhatNeedsNoOtherHost`, and `KnownIssueFutureTable` for the remainder.
- **Third fix:** A leader's first write discards field checks, and the time of the last complete log, if they are over `max_clock_skew`
  ahead. Either could permit a restore with an incomplete log. Ignoring them was rejected: they would count again at their date, for the
  incidents before it. Test: `RestartWithAnEarlierClockDiscardsConfirmationsFromTheFuture`.
- **A wrong test:** The mock cluster sent no input after its clock stepped back, so `KnownIssueFutureTable` passed for lack of a leader.
  It now has a leader, and tables still stop.
- **Tables were not fixed at first.** Table records, order activations and the load history are searched by time, and the newest table's telemetry is
  adopted at a start. All must be rewound in one write, without losing the tables that logged openings refer to. That was not attempted.
- **Fourth fix:** A leader that finds the newest table over 4 s ahead replaces the recent tables and orders by one expired copy, in one write. The tables that
  the log names are in another stream, and stay. Shifting each record in memory was rejected: the streams are trimmed separately, so a reader could not tell which orders to shift.
  Test: `TablesContinueAfterARestartWithAnEarlierClock`; it has not run on real processes. The load history has a gap until the wrong date.
- **Fifth fix:** An opening or a unit trip with such a date blocked restore until then. Reading the code showed more of the kind: no incident was recorded,
  the interval between steps blocked manual sheds, a running order never expired, and an alarm's record took each new occurrence for its own.
  - A misdated opening or trip counts as happening when the coordinator's contact with the fleet began. Messages pass only between equal clocks, so it was no later.
    The 30 s and the reading of every breaker then apply. Ignoring it was rejected, because restore could then precede those readings. The log keeps its dates.
  - The leader rewinds the switching state and the current alarms, and ends the open incident. Programs and orders of that time expire, so nothing closes on an old request.
  - Tests: `*AfterARestartWithAnEarlierClock`, on the mock cluster only. When the wrong date arrives, an opening that is still a breaker's last looks recent for 30 s. That only delays closings.
