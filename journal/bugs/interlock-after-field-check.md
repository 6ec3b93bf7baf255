# The settling of frequency after a shed voided a field check

- **Found by** the browser test `outage.test.ts`, in 2 of 16 runs. The same commands on real processes showed it in 1 of 20.
- **Symptom:** `log_complete` was met by a field check, and 3 s later was unmet again, with no new incident.
- **Cause:** After a shed of two more feeders than usual, frequency settles from above in a damped swing of 8 s. Its
  third minimum, 22 s after the trip, was the lowest of the last 16 s. [The detector](masked-fall.md) took every new minimum for a
  masked loss, although frequency fell smoothly at 0.05 Hz/s, half of the rate for which a relay sheds.
- **Fix:** A departure from the earlier range counts only during a fall, or within 4 s of a sudden decrease of the slope. A loss causes one of
  them. The 20 recorded traces now have no fall after the check.
- **Second cause:** With that fix and [the new rule for troughs](loss-after-swing.md), the browser test failed in 1 of 14 runs, and the same commands in 1 of 32.
  A unit's start shifts the phase, which raises one or two samples by 0.015 Hz. The second difference doubles that 0.5 s later. The rules
  now use the median of 7 differences, and none of those 32 traces has a fall after the start.
- **Tests:** `IgnoresThePhaseJumpOfAUnitsStartWhileFrequencySettles`, `IgnoresAPhaseJumpInASlowDecline`.
  `FieldCheckRemainsValidWhileFrequencySettlesAfterAShed` replays the recorded trace. `IgnoresASlowDeclineToANewMinimum`.
  `outage.test.ts` has its assertion again.
