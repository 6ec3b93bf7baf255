# A shed that joined a waiting one timed out at once

- **Found by** an independent model tester of operator histories, by reading. The test reproduced it.
- **Symptom:** A shed that was accepted 59 s into another's wait stopped 1 s later.
- **Cause:** The timeout ran from the first request.
- **Fix:** It runs from the newest request or step.
- **Test:** `SecondShedRestartsTheTimeoutOfAWaitingOne`.
