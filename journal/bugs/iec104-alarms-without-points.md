# Seven alarms never reached an IEC 104 master

**Found by** an independent tester of the connectors, on real processes.

**Symptom.** The grid split, and the master got no event: only the counts of alarms rose.

**Cause.** The point list names each alarm, because its index is its address. `grid_split`, `substations_dead`,
`unit_commanded`, `rotating_outage_halted`, `webhook_failing`, `shed_stopped` and `open_dead_stopped` were added to the
coordinator and not to that list.

**Fix.** They are appended, at 237 to 243. Nothing yet makes the compiler check that a new alarm has a point.

**Cost.** A master must be given the new points.

**Test.** `PointListTest.AlarmsOfLaterReleasesFollowTheEarlierAddresses`.
