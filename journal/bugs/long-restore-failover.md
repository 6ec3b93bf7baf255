# A long restore did not survive a restarted leader

**Found by** an independent model tester of operator histories.

**Symptom.** After 65 s, it stopped with `frequency_not_steady` on a steady grid.

**Cause.** It needed steadiness since its start, and relays witness at most 65.5 s.

**Fix.** Each step that closes a breaker proves steadiness until then. Widening the relays' counter was rejected,
because it changes the report's layout.

**Cost.** None measured.

**Tests.** `CommandRace.RestoreContinuesUnderALeaderThatKnowsOnlyRecentFrequency`.
