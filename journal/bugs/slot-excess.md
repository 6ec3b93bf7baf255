# A slot cut 30% more than its amount

**Found by** an independent model tester of the console.

**Symptom.** For a plan of 5 MW, four feeders gave 4.95 MW, and a fifth brought the slot to 6.5 MW.

**Cause.** The schedule added feeders until it had the whole amount, and a slot added listed feeders while it was under 105%, whatever the next one carried.

**Fix.** Neither adds a feeder that takes a group from within 5% of the amount to above that. The tolerance is stored in the plan, so a plan of an
earlier release keeps the notices that its customers were given. Sparing the feeder only at run time would have left it on the notice list.

**Cost.** A slot can be up to 5% short where it was over. A group that is under 95% still takes the next feeder, however large.

**Test.** `RotatingOutage.AddsNoFeederThatTakesAGroupOutOfItsTolerance`.
