# Operator commands failed although one coordinator answered

- **Found by** an independent model tester, on real processes, with two server hosts paused: 4 of 4 calls.
- **Cause:** A status without the store was accepted only as the third response. Two timeouts in each round used up the 8 s first.
- **Fix:** After one round, the coordinator that answered is asked again, and its status is accepted.
- **Test:** `StatusOfTheOnlyReachableCoordinatorIsShownWithoutTheStore`.
