# A wrong estimate was shed without limit

**Found by** an independent tester. A concentrator with a gap of 85 ms shed over 600 MW for 170. Two stale readings of one meter shed a trip of 170 MW a second time. Both blacked out the grid.

**Cause.** A round's only limit came from the estimate itself. An urgent step needed no matching fall, and its urgency was computed from its own size. Relays followed any round during an incident.

**Fix.** Every round passes `ShedBound`. An urgent step needs a fall or an imbalance of its size. Each relay checks a round, and its own steps, against its own trace.
[The design entry](../shed-bound.md) has the options.

**Cost.** One more pass over the ledger for each round. In 1,200 scenarios of the closed-loop rig, no single trip was later. With no meters, 5 second losses were, one of them by 218 ms.

**Tests.** `ShedBoundProperty`, `ShedBound`, `ProtectionTest.RefusesARoundFarBeyondItsOwnFall` and the two tests beside it, and scenario `false-second-trip-has-no-jump`.
