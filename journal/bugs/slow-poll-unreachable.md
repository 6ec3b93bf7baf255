# A device that answered every request was unreachable

- **Found by** an independent model tester of the devices.
- **Symptom:** With 170 ms responses and gaps between the points' addresses, a trip was never written, and a healthy breaker was reported stuck.
- **Cause:** Only a whole poll or a write counted as a response, and a poll of three requests took longer than the timeout of 0.5 s.
- **Fix:** Each response counts, for the breakers whose newest reading was valid.
- **Test:** `BreakerDevice.EachResponseOfAPollKeepsItsBreakersReachable`.
