# A restore was answered with the next one's outcome

- **Found by** an independent model tester of the clients, on real processes.
- **Symptom:** A restore of a stuck breaker was answered and audited as accepted, when a second operator's restore followed it.
- **Cause:** An answer waits 0.6 s after its restore has ended. A new restore replaced the only stored program in that interval.
- **Fix:** Replaced programs are kept, and each request is judged by its own program and orders.
- **Rejected:** Refusing the second restore until the first is answered. A restore directly after an abort must be accepted.
- **Cost:** Up to 100 KB of switching state. Such a refusal lists at most 128 feeders.
- **Test:** `UnansweredRestoreKeepsItsOutcomeWhenAnotherReplacesIt`.
