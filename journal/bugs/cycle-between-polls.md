# Restore closed a breaker that was reopened between two timely polls

- **Found by** the authors, as the remainder of [unobserved-breaker.md](unobserved-breaker.md).
- **Symptom:** With no counter, a shed breaker was closed and reopened between two polls under 0.5 s apart. If the PMU was down or the line
  was isolated, `restore --all` closed it.
- **Cause:** The limit for a gap was the device's timeout, and zero load extended it to 10 s. Neither bounds what a breaker can do.
- **Fix:** Without a counter, the limit is the shortest close-open operation, 60 ms, from one poll's request to the next one's response. The
  first open reading has 240 ms more, the fastest reclosing. A failover always exceeds it, because the predecessor's last poll has no known time.
- **Rejected:** A longer limit while the load is zero. It leaves the isolated line, which is where a crew works.
- **Cost:** Without a counter, a device with 20 ms responses, a failover or one stall of 40 ms makes a feeder need `restore --feeders`. Three tests expected a
  closing after such a gap. They now expect it only with a counter, and a refusal without.
- **Tests:** `RefusesToCloseAfterAReopeningBetweenTwoTimelyPolls`, `OnlyACounterCoversAPollIntervalThatCanHideAClosing`,
  `OnlyACounterCoversPollsThatWaitForWrites`, `RestartIsAGapUnlessThePreviousGatewayHasJustReadTheCounter`.
