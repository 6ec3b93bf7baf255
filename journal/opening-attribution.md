# Opening attribution

- **Found by** an independent model tester, on real processes.
- **Symptom:** Undelivered trips claimed external openings, and delivered ones were logged as external or under an old count.
- **Cause:** The relay did not know whether its command was delivered, or that a count was provisional.
- **Fix:** The gateway marks unexplained openings as unknown, repeats extend the timeout, and details follow a corrected count.
- **Tests:** UnknownBreakerTest, RepeatedOrderExplainsALateOpening.
