# A trip at a gateway failover

- **Found by** the authors, and confirmed by an independent tester of the devices.
- **Symptom:** Skipped ranks, or 111%, when the active gateway failed at the trip.
- **Cause:** A trip expired after 80 ms, and detecting a stall, the exit and the connection can take as long.
- **Fix, partial:** The successor writes an inherited automatic trip for 60 ms longer. Beyond that, concentrators may have replaced it.
  With a kill or a stop 0 to 50 ms after the trip, 3 of 3 runs kept the order and shed 98 to 104%.
- **What remains:** Earlier, 6 of 8 runs skipped ranks, and so did 1 of 2 on the previous build. Their takeovers took 0.1 to 3.5 s, on a machine with a
  load average of 300 where other processes kept reading `/proc/locks`. That probably blocked the lock's release. Higher ranks replaced the host's feeders.
- **Second fix:** Holding the standby for 0.12 to 1.2 s showed another cause. A relay took its undelivered trip for a stuck breaker, and sat out
  for 4 s; its late retry then added to the replacements. A trip that was commanded in a gap of the samples is now retried once, in
  the next round. With half of the small island's relays on that host, 10 runs shed 98 to 111% before, and 9 skipped 4 to 6 ranks.
  Now they shed 96 to 104%, and 3 skip one rank.
- **Not fixable:** No coil can be written while no gateway runs, and a round cannot wait for it. Writing an expired trip would add to its replacement.
- **Tests:** `RetriesOnceATripThatWasCommandedInAGapOfSamples`, `SuccessorSendsOnlyAnAutomaticTripShortlyAfterItsExpiry`.
