# Servers that stopped between rounds left the shed short

**Found by** the `faults` sweep (seeds 70002099, 70002858, 70003058). Every server stopped 0.5 to 1 s after a trip, and about 60% was shed.

**Causes.** A relay that had followed a round had no incident of its own, so it measured no remainder. It also counted from the
round's amount, although failed relays had moved the round's rank much further down the table.

**Fix.** After its deadline, a cut-off relay adopts the loss of the last round as its incident, and tops it up by the usual rule.
It bounds the table's load through the round's rank from its own position.

**Cost.** The remainder opens after 5 s, because until then a working fleet could still be completing the shed.

**Servers that return.** Their first table replaced a relay's latched one, and with it the knowledge of how far failed relays
had moved the cut. The top-up then reached only failed relays. The test passed only because its election ended after the top-up:
with other seeds 2 of 5 failed. A relay that has an incident and hears no summary now keeps its latched table, and 5 of 5 hold.

**Wrong guess.** Summaries of the restarted concentrators were blamed. Withholding them for 10 s changed no verdict in 18 studies.

**Failed attempt.** Restarted concentrators used their cached table also at a low frequency, after 1.5 s, and counted the feeders that it armed and that were
now open. They issued no round, and the relays' last top-up was lost: 8 of 8 seeds were under 90%, against 3 of 8.

**What remains.** With a block of the cheapest relays failed as well, the relays' estimate of the remainder gives 85 to 115%. The
contract combines an outage of every server only with random crashes. Seed 70002099 reached 90.1% by chance once rounds allowed
for the error of silent loads, so the known failure uses the next seed.

**Tests.** Scenario `servers-stop-between-rounds`; known failure `servers-restart-between-rounds`.

**A longer exposure.** Seed 260010006 of `faults` held in release 0.2.0, which replaced silent relays after 0.6 s. The fleet now awaits them for 1.9 s if some have opened
([running-relays-replaced.md](running-relays-replaced.md)). Every server stops at 1.04 s, with 75% shed, and the relays reach 88.6% out of order: known failure
`servers-stop-while-awaiting-relays`. Without that wait it holds, but `later-trip-with-cheapest-cut-off` sheds 144%, with no server failed. The wait was kept.

**Second failed attempt.** A relay took the round's unit as known when it adopted the loss. `servers-restart-between-rounds` stayed at 82 to 85% at all of 6 times.
