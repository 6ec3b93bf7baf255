# Rounds found a disconnected block a few relays at a time

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** an independent model tester of the shed, in virtual time.

**Symptom.** With the 46 cheapest relays receiving nothing, 79% of a trip of 26 MW was shed.

**Cause.** Such relays report that they are ready. One counted as silent only after it had missed a round that included it, and for 5 s. A round
for the last 5 MW includes three relays, so crossing the block took 1.5 s, and the postponed part of the cut had 0.5 s.

**Fix.** Every round is broadcast to all relays, and each that receives it reports a connection. One that reports none just after any round's expiry is
silent until it connects, or for 10 s. Of 6 studies with the events shifted in time, 2 broke before and none after.

**Regression.** The fleet then filled the tolerance at once, beside a reservation of 80%. The block reached 88% at its deadline, and 2 of 12 shifted studies shed 112%.
While a block that is known to run is reserved, rounds now stop at the target. None of the 12 breaks.

**Cost.** Up to a tenth of the cut opens only after the block's deadline.

**Tests.** Scenario `later-trip-with-cheapest-cut-off`; `FleetLoadTest.OneRoundIdentifiesDisconnectedRelaysOfEveryRankUntilTheyConnect`.
