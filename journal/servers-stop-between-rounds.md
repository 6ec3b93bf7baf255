# Servers that stopped between rounds left the shed short

**Found by** the `faults` sweep (seeds 70002099, 70002858, 70003058). Every server stopped 0.5 to 1 s after a trip, and about 60% was shed.

**Causes.** A relay that had followed a round had no incident of its own, so it measured no remainder. It also counted from the
round's amount, although failed relays had moved the round's rank much further down the table.

**Fix.** After its deadline, a cut-off relay adopts the loss of the last round as its incident, and tops it up by the usual rule.
It bounds the table's load through the round's rank from its own position.

**Cost.** The remainder opens after 5 s, because until then a working fleet could still be completing the shed.

**What remains.** In 70002099 the servers restart after 1.3 s, knowing nothing of the loss, and their summaries stop the top-up.

**Tests.** Scenario `servers-stop-between-rounds`; known failure `servers-restart-between-rounds`.
