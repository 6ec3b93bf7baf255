# An empty store returned an armed fleet to shadow mode

**Found by** an independent model reviewer, from the manual.

**Symptom.** After every store disk was replaced, the first table stopped all shedding, fixed stages included.

**Cause.** Arming is a stored setting, and real feeders start in shadow mode.

**Fix.** The leader sends no table that has every feeder in shadow mode by default while a rollback is unacknowledged, or
before any relay has reported. Relays keep their saved mode, and use fixed stages. A tester then showed that an
acknowledgement just after `arm` disarmed the fleet for 30 s, so tables also wait for a pending arming.

**Rejected.** Arming from the relays' reports: protections and inhibits are lost too, so it could shed a protected feeder.

**Cost and limits.** The fleet is on fixed stages until an operator acts. A backup in which some feeders are armed is
applied as it is, with the alarm.

**Tests.** `StoreRollbackOfRealFleet.EmptyStoreSendsNoTableThatDisarmsIt`.
