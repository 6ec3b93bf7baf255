# Load before trip

- **Found by** an independent model tester, on real processes.
- **Symptom:** Slow devices logged 60% of the load.
- **Cause:** The filter averaged zero current until the poll.
- **Fix:** It pauses while a trip is outstanding.
- **Tests:** LogsTheLoadFromBeforeItsCommand.
