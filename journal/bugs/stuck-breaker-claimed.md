# A manual shed claimed a crew's opening

- **Found by** the random history of the devices, once. That run's cause was not traced. A stuck breaker that a crew opens 1.5 s into
  a manual shed gives the same symptom on real processes.
- **Symptom:** The opening was logged as `operator`, and restore closed it.
- **Cause:** A write explains an opening for 0.3 s, but a manual step repeats its pulse for 3 s, so the intervals joined.
- **Fix:** Once a breaker has ignored an acknowledged trip, no manual trip explains its opening for 10 s. The cause is `unknown`.
- **That was not enough.** Seed 9102 of the random history then showed it again: a device took 190 ms to answer, its breaker was stuck,
  and a crew opened it 0.16 s after the first write, with the coil on. Where the load gives a time, a manual trip now explains only what
  the configured breaker could have done: 0.16 s from the write at the default settings, instead of up to 0.5 s. That case is at the limit.
- **A model tester broke that:** a device that executes a write after 120 ms, and late contacts with the PMU down, lost the cause of every manual
  opening. The interval now begins again at the first response, and is 0.5 s longer without load. On a slow device that leaves little gain.
- **Cost:** A breaker that obeys only a later pulse, or opens over 0.16 s after a write and before its response, is restored by name. Automatic trips
  keep the wider interval, or a whole shed over slow links would need names.
- **Not fixable:** A crew's opening within the interval has the inputs of the pulse's effect. The random history excuses that only
  if the pulse acted, so it can still draw this case.
- **Tests:** `RepeatedManualTripOfAStuckBreakerExplainsNoOpening`, `ManualTripExplainsOnlyAnOpeningWithinTheBreakersTime`.
- **Seen again** in 1 of 6 later random histories: a crew opened a breaker 0.17 s after the relay's command, and the log says `operator`.
