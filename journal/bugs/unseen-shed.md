# Restore was accepted after a shed that only cut-off substations made

- **Found by** reading, and then shown in virtual time.
- **Symptom:** With the 45 cheapest feeders in four cut-off substations, those alone shed a loss with no unit, and frequency stayed in the steady
  band. Restore was accepted with about 20 openings missing from the log, in 2 of 6 losses of 28 to 34 MW. In the others, and with
  the built-in prices, a reachable feeder opened too, which made it an incident.
- **Cause:** No opening, unit trip or excursion reached the coordinators.
- **Fix:** A fall of 0.04 Hz within 0.5 s is an incident if unreachable feeders that could cover it, and over 5 MW, rank before every
  reachable one. The fall after a restore's own step is exempt. All 6 are now refused.
- **Rejected:** Counting every fall. Line faults and load switching would demand field checks of substations that cannot have shed.
- **A model tester broke the first version:** each swing of an oscillation voided the field checks, so no restore was possible. A fall within
  16 s of another no longer counts (`OscillationWithinTheSteadyBandNeedsOnlyOneFieldCheck`). [masked-fall.md](masked-fall.md) refines that.
- **Cost:** A line fault can demand a new field check of such substations.
- **Tests:** `FallOfFrequencyNeedsAReadingOfUnreachableFeedersThatRankFirst`,
  `RestoreNeedsTheCheapestBreakersReadAfterAFallWithinTheSteadyBand`.
