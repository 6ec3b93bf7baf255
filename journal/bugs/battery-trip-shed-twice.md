# A battery that tripped while its offset faded was shed twice

- **Found by** an independent tester of the trip path, on real processes.
- **Symptom:** 44 MW opened for a battery's 23 MW. The same blacked out the small island.
- **Cause:** The meter reports the open breaker and an offset of 0 at once, and the estimator confirms the trip a sample or more later.
  The tracker had then dropped the relief, so that counted as negative progress beside the trip's own loss.
- **Fix:** The tracker ignores the offset of a meter that reports a trip which the estimator has not confirmed.
- **Result:** 4 of 5 studies, of both batteries and five trip times, shed twice before. All 5 are now within the tolerance.
- **Cost:** While a meter reports a false trip, its battery's offset is modelled as it is for a silent meter.
- **Test:** The scenario `battery-trips-while-offset-fades`.
