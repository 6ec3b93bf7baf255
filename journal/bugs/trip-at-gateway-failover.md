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

## A failure that was not the failover's

The device test shed 115% of a 20 MW trip, 0.4 s late, in 5 of 31 runs with three at a time on 4 cores. With the same failover and no earlier trip, 0 of 21 did.

- **Cause.** Its shadow-mode check returned the grid to its initial state within one sample. The concentrators measured that as steps of up to 165 MW, one of them a
  drop of load at the unit's bus. With no meters, a trip within 50 s of such a drop is taken for the load's return.
- **Tried:** ignoring earlier drops. Trips were then named, but 2 of 22 returns of load were shed as trips. Excluding only a unit of about the drop's size
  relieved six trips in 0.2 to 0.4 s and not 2.1 to 2.4 s, but shed 1 of 6 partial returns. Netting the drop against earlier losses changed nothing. None was kept.
- **Fix.** The test's reset now lies in a gap of the samples, as [a restart of the plant](plant-restart-opened-feeders.md) does. Its assertions are unchanged.
  The real fault is `trip-resembles-returning-load`.
