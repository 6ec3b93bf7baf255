# A manual shed claimed a crew's opening

- **Found by** the random history of the devices, once. That run's cause was not traced. A stuck breaker that a crew opens 1.5 s into
  a manual shed gives the same symptom on real processes.
- **Symptom:** The opening was logged as `operator`, and restore closed it.
- **Cause:** A write explains an opening for 0.3 s, but a manual step repeats its pulse for 3 s, so the intervals joined.
- **Fix:** Once a breaker has ignored an acknowledged trip, no manual trip explains its opening for 10 s. The cause is `unknown`.
- **Cost:** A breaker that obeys only a later pulse is restored by name.
- **Not fixable:** A crew's opening within 0.3 s of the first acknowledged pulse, or 0.5 s of an unanswered one, has the inputs of that pulse's effect.
- **Test:** `RepeatedManualTripOfAStuckBreakerExplainsNoOpening`.
