# A trip at a gateway failover

- **Found by** the authors, and confirmed by an independent tester of the devices.
- **Symptom:** Skipped ranks, or 111%, when the active gateway failed at the trip.
- **Cause:** A trip expired after 80 ms, and detecting a stall, the exit and the connection can take as long.
- **Fix, partial:** The successor writes an inherited automatic trip for 60 ms longer. Beyond that, concentrators may have replaced it.
  With a kill or a stop 0 to 50 ms after the trip, 3 of 3 runs kept the order and shed 98 to 104%.
- **What remains:** Earlier, 6 of 8 runs skipped ranks, and so did 1 of 2 on the previous build. Their takeovers took 0.1 to 3.5 s, on a machine with a
  load average of 300 where other processes kept reading `/proc/locks`. That probably blocked the lock's release. Higher ranks replaced the host's feeders.
- **Test:** `SuccessorSendsOnlyAnAutomaticTripShortlyAfterItsExpiry`.
