# A restarted coordinator accepted a scan with default values

- **Found by** reading. The test reproduced it.
- **Symptom:** If a coordinator's first scan showed four of five units offline, its tables had a fifth of the true inertia.
- **Cause:** [The check against the load](default-telemetry.md) needs the unmetered sources of recent scans, which only memory held.
- **Fix:** They are computed from the stored tables. Scans that arrived before the store was read are checked then, and discarded if
  the newest fails.
- **Second case:** An independent model tester restarted the servers 4 s before the relays. With no measured load, the scan was accepted. Feeders
  without a measurement now count with their tabled load, if that is over a quarter of the total and the last scan is under 2 minutes old.
- **Cost:** A true loss of half of the generation during such a restart is refused until relays measure, for at most 2 minutes.
- **Tests:** `RestartedCoordinatorIgnoresAScanThatCannotSupplyTheMeasuredLoad`, `RestartedCoordinatorIgnoresADefaultScanThatPrecedesTheRelays`.
- **Third case:** Until the store was read, such a post was answered with 200, and the incident recorder saw it. Refusing every scan
  until then would leave an incident during a store outage with no unit telemetry. A first scan is now refused if it is at most half of the
  measured load. With over half of the load on unmetered sources, a coordinator thus refuses true scans until it has read the store.
  Test: `DefaultScanIsRefusedBeforeTheStoreIsRead`.
