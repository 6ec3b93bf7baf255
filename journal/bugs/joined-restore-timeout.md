# A second restore extended the first one's timeout

- **Found by** an independent model tester of operator histories, on real processes.
- **Symptom:** With a stuck breaker, a second operator's identical restore kept the first unanswered. It was accepted after 21 s.
- **Cause:** Requests that share a restore shared its newest deadline.
- **Fix:** Each request is refused after its own 14 s, once the orders of that time have been read. The refusal says that the restore continues
  for the later request, and a suspended manual shed keeps waiting.
- **Cost:** None.
- **Test:** `CommandRace.JoiningRequestDoesNotExtendTheFirstRequestsTimeout`.
