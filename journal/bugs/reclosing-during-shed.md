# A feeder that recloses during a shed stays closed

- **Found by** a model tester as a lead, and then shown in virtual time.
- **Symptom:** A feeder opens locally 0.3 s before a trip, so its table still arms it. If it recloses before the round expires, it is shed. If it
  recloses in the next 0.1 s, it stays closed behind higher ranks. The amount is right, 99% in each case.
- **Cause:** The order is judged 100 ms after the first higher rank opens, and the breaker must be open then.
- **Not fixable:** A breaker that recloses 32 ms before that instant needs 50 ms to open again. Until it recloses, its inputs equal those of one that
  stays open, for which the higher ranks must not wait. Following an expired round would gain only the first 20 ms of that interval.
- **Test:** `known_failures/reclosing-during-shed.toml`.
