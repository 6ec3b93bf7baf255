# A failover lost the counts that a failed disk had not saved

- **Found by** an independent model tester of the devices, by reading. A unit test confirms it.
- **Symptom:** An opening that was reclosed while the gateway's disk had failed was never logged if a failover followed.
- **Cause:** The successor took only saved counts from the process bus.
- **Fix:** It also takes an unsaved count of a known breaker, and keeps it unsaved. A restart of the host still loses it, unless there is a counter.
- **Test:** `SuccessorKeepsCountsThatCannotBeSaved`.
