# Slow modbus trips

- **Found by** an independent model tester, on real processes.
- **Symptom:** Responses of 30 to 150 ms dropped trips and over-shed.
- **Cause:** Trips expired in the gateway's queue, and old positions counted as current.
- **Fix:** Queued trips wait up to 2 s, and the relay reports `opening` until the breaker is read. This is partial: before the concentrator used that report, 100 ms still shed 319% and collapsed the grid, and 30 ms shed 116%.
- **Tests:** TripWaitsOnlyForADeviceThatKeepsResponding, StaysOpeningUntilItIsRead.
