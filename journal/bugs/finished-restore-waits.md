# A finished restore refused other restores for 30 s

- **Found by** an independent model tester of operator histories, by reading. The test reproduced it.
- **Symptom:** With one relay unreachable, a restore that had closed all its feeders stayed running.
- **Cause:** It waited for that relay's table to expire before it looked for a next step.
- **Fix:** It waits only while it has feeders left.
- **Test:** `RestoreWithNothingLeftDoesNotWaitForOldTables`.
