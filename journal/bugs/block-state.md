# A protection read `active` although its relay lacked it

**Found by** an independent model tester of operator histories, and those of the decision, the records and the console.

**Symptom.** A cut-off relay opened a protected feeder on its fixed stage, after an earlier inhibit expired or its disk
was lost. A follower also showed `unconfirmed` for healthy relays.

**Cause.** Any table that blocked the feeder confirmed the block, whatever its end and however old the report. A table
newer than the follower's confirmed nothing.

**Fix.** Settings record when a block was last extended. Only a current report of a later table confirms it.

**Cost.** A cut-off relay's block reads `unconfirmed`, although it usually holds.

**Tests.** `Handlers.ExtendedBlockIsActiveOnlyOnceItsRelayHasATableWithTheNewEnd`.
