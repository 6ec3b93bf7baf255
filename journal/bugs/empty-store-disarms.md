# An empty store returned an armed fleet to shadow mode

**Found by** an independent model reviewer, from the manual.

**Symptom.** After every store disk was replaced, the first table stopped all shedding, fixed stages included.

**Cause.** Arming is a stored setting, and real feeders start in shadow mode.

**Fix.** The leader sends no table that has every feeder in shadow mode by default while a rollback is unacknowledged, or
before any relay has reported. Relays keep their saved mode, and use fixed stages. A tester then showed that an
acknowledgement just after `arm` disarmed the fleet for 30 s, so tables also wait for a pending arming.

An independent model tester of the operator's tools then defeated the guard with one `shadow` command, before or after the backup,
and with an added feeder. The next trip blacked out the grid. The guard had required every feeder to be in shadow mode by default.
It now applies whenever shadow mode leaves less armed than the largest unit's `max_mw`. Withholding for any shadowed feeder would
put a whole fleet on fixed stages for one. The wait for a pending arming ends 60 s after the acknowledgement.

Another tester shadowed four armed feeders while tables were withheld. `/shadow` listed them, and a trip opened them. It now lists
feeders as entering until tables are sent (`ShadowModeView`).

**Rejected.** Arming from the relays' reports: protections and inhibits are lost too, so it could shed a protected feeder.

**Cost and limits.** The fleet is on fixed stages until an operator acts. A backup that arms enough load is
applied as it is, with the alarm. `shadow --all` takes effect only after the acknowledgement, and its answer says so.

**Tests.** `StoreRollbackOfRealFleet.*`.
