# The id of a lost tag removed another crew's tag

- **Found by** an independent model tester of the operator's tools, as a lead. The test reproduced it.
- **Symptom:** After a backup was restored, a new tag got the id of a lost one. That id, on the same feeder, then removed the new tag.
- **Cause:** The counter was rolled back with the store.
- **Fix:** With each loss mark, it advances to the time in milliseconds. A rollback that only relays reveal has no mark, as another model
  tester showed, so it also advances with each tag once `store_rolled_back` has been raised.
- **Cost:** Later ids have 13 digits. A rollback that nothing has revealed yet still reuses ids.
- **Tests:** `IdOfALostTagRemovesNoLaterTag`, `WithoutALossMarkReusesNoTagId`.
