# The id of a lost tag removed another crew's tag

- **Found by** an independent model tester of the operator's tools, as a lead. The test reproduced it.
- **Symptom:** After a backup was restored, a new tag got the id of a lost one. That id, on the same feeder, then removed the new tag.
- **Cause:** The counter was rolled back with the store.
- **Fix:** With each loss mark, it advances to the time in milliseconds. A rollback that only relays reveal has no mark, as another model
  tester showed, so it also advances with each tag once `store_rolled_back` has been raised.
- **Cost:** Later ids have 13 digits. A rollback that nothing had revealed still reused ids.
- **Tests:** `IdOfALostTagRemovesNoLaterTag`, `WithoutALossMarkReusesNoTagId`.
- **Second fix:** Every tag command advances the counter to the time, so an undetected rollback reuses no id. A loss mark adds the
  1,000 ids by which one command can be ahead of the clock. Every new id now has 13 digits, also with no rollback.
- **Rejected:** Small ids in a store's first term. A store that reverts to empty has a first term again.
- **Not fixable:** The alarm. If every disk reverts and no relay holds a later version, the inputs are those of an outage.
  `KnownIssueStoreRollback` now asserts that, and `ReusesNoTagIdIfNoRelayRevealsTheRollback` the ids.
- **Third fix:** "No input" was too strong. A running coordinator saw the store's sequence go back, and reloaded it silently. It now tells its peers,
  and the leader raises the alarm. Raising it only on the witness's own leadership failed in the first test: a follower that had not read the lost write won
  the election, and the alarm came at the next failover (`RunningCoordinatorRevealsARollbackThatNoRelayDoes`).
- **Why the rest stays:** If the coordinators were down too, the only default that cannot close a tagged feeder is to refuse restore after every
  outage of all servers, until an acknowledgement. That breaks the promise that restore is accepted, in the common case, for a loss that also needs
  every store disk to revert and the tag's table to have reached no two relays' disks. A witness on the coordinator's disk would revert with the same machine.
