# A server alarm stayed acknowledged when it spread

**Found by** an independent model tester of operator histories.

**Symptom.** With two of three coordinators down, no alarm was unacknowledged.

**Cause.** Only feeders were compared; servers were named in the text alone.

**Fix.** The set of servers is stored and compared too.

**Cost.** None.

**Tests.** `StoreAlarm.IsRaisedAgainWhenASecondMemberFails`.
