# SCADA values that were older than their post over-shed a trip

**Found by** a developer, from the lead of an independent tester of records. A patched study dated each scan by its arrival, as the API does
without `measured_s`. With values 1.5 s old, 7 of 10 trips shed 113 to 139%. With a second source 1.5 to 6.5 s behind the first, 25 of 30
broke a promise, many with 200%, and 5 collapsed.

**Causes.** A scan dated after the trip that showed the unit online refuted the trip, so the loss was sized again with the unit's inertia.
With two sources the unit also went offline twice, and the second time counted as a hidden trip. The plant dates its scans, so no sweep showed either.

**Fix.**
- Tables say whether their telemetry is undated. Concentrators and relays then allow for 3 s of age, and it never refutes an evident trip.
- A coordinator ignores an undated scan that shows a unit at over half of its earlier output, within 5 s of one that showed it offline.

All 40 studies then held. The case was not run on real processes.

**Regression.** An independent tester posted one scan with every unit offline, as a restarting SCADA can. The correct ones were ignored for 5 s, and
a trip then shed 115%, late. A scan that removes two thirds of the generation now starts no such wait: `ReplacesAScanWithEveryUnitOfflineAtOnce`.

**Rejected.** Dating such a scan 3 s earlier. A trip that it shows could then lie after it, and match no jump.

**Cost.** Without `measured_s`, a size is final up to 2 s later. One false `is_online` costs 5 s of telemetry.

**Older values.** With one source that was 4.5 or 8 s old and undated, 1 of 10 trips shed 114%. Such a scan now refutes no certain trip,
evident or not: `UndatedScanThatIsOverFourSecondsOldDoesNotRefuteATrip`. A trip that the flows leave uncertain can still be refuted by it.

**Tests.** `DeficitTracker.UndatedScanThatArrivesAfterATripDoesNotRefuteIt`; `Commissioning.IgnoresALaggingSourceAfterATripButNotARestartedUnit`.
