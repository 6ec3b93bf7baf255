# Alarms were wrong during and after a store outage

**Found.** An independent model tester of the clients paused two store members. A trip's alarm cleared after 10 s, a
coordinator that started meanwhile cleared no alarm, and one listed none for its first second.

**Cause.** A trip's alarm needed the current incident or a committed record. No condition cleared before the store was
loaded. A new leader took its election for the write that had recorded the alarms which cleared in the outage.

**Fix.** An uncommitted incident also holds the alarm. Only committed alarms wait for the store to clear. A cleared
condition is kept for 2 s of writes. `/alarms` answers 503 until it has the stored alarms or can report that it lacks
them.

**Tests.** `AlarmLifecycle.TripAlarmOutlastsItsIncidentInAStoreOutage`,
`.AlarmsClearOnACoordinatorThatStartedWithoutTheStore`, `.NewLeaderRecordsAnAlarmThatClearedInAStoreOutage`,
`RestartedCoordinator.ListsNoAlarmsUntilItHasReadTheStoreOrReportsThatItCannot`.

The same tester once saw a trip stored without its unit. No incident was recorded before the store was loaded, and after 120 s the trip could no longer be told from a
shutdown. Measurements are now followed from the start. Test: `AlarmLifecycle.TripBeforeAnyCoordinatorHasLoadedTheStoreIsRecorded`.
