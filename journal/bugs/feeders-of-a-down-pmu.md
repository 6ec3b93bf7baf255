# Feeders of a PMU that is down

- **Found by** reading.
- **Symptom:** They could not be restored, and a relay that had never measured its load logged 0 MW. A PMU that took over 1 s
  for its first frame was never read.
- **Cause:** Missing samples counted as an unsteady frequency, and an unset load as a measured one. The reconnection timeout ran from the connection.
- **Fix:** Such a relay relies on the coordinator's interlock, which is at most 0.5 s old, and on the concentrators' incidents. It logs no load, so
  reports take it from the tables. A TCP stream has 5 s after its configuration.
- **Tests:** `RelayWithoutMeasurementsLogsNoLoadAndObeysARestore`, `WaitsLongerForTheFirstFrame`.
