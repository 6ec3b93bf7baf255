# A restarted coordinator accepted a scan with default values

- **Found by** reading. The test reproduced it.
- **Symptom:** If a coordinator's first scan showed four of five units offline, its tables had a fifth of the true inertia.
- **Cause:** [The check against the load](default-telemetry.md) needs the unmetered sources of recent scans, which only memory held.
- **Fix:** They are computed from the stored tables. Scans that arrived before the store was read are checked then, and discarded if
  the newest fails.
- **Limit:** Until the store is read, such a post is answered with 200, and the incident recorder sees it.
- **Test:** `RestartedCoordinatorIgnoresAScanThatCannotSupplyTheMeasuredLoad`.
