# `store_rolled_back` was missing just after a restore

**Found by** an independent model tester of the store, in one read 2 s after `store restore`.

**Symptom.** In six restores on real hosts, 47 of 1,066 reads of `/alarms` in the first 6 s lacked the alarm. All 337 requests
to close a feeder were refused: the interlock reads the committed state, not the alarm.

**Cause.** Alarms are evaluated every 0.5 s, and one with no time of its own is omitted in a coordinator's first second.

**Fix.** A coordinator evaluates its alarms when it reads a rollback, and this alarm has its own time. Then 0 of 1,034 reads lacked it.

**Cost.** None.

**Tests.** `StoreRollback.EveryNodeListsTheAlarmAsSoonAsItHasReadTheLossMark`. `FirstLeaderAfterALossMarkOrdersNoClosing` passed
before the fix too.
