# A line fault with a loss collapsed the small island

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** a harness with the plant, one tracker and ideal relays: 38 of 300 losses in or near a fault on `examples/small-island` broke a promise, 3 by a collapse.

| Cause | Fix | Broken | Test |
|---|---|---|---|
| Frames with every bus under 0.7 pu were dropped with their angles, so the loss had no location | The angles are kept | 24 | `small-island-loss-in-fault` |
| A fault lowers all four buses alike and absorbs no Mvar, so its phase jump was shed as a step of 50 MW | After a step of the mean voltage by 7%, frequency must fall to match the flows | 19 | `small-island-fault-after-loss`, `small-island-fault-with-trip` |
| A loss that began before the fault was held as if it could return | It is not held | 15, no collapse | `small-island-loss-before-fault` |

**Failed.** Taking every such step of voltage for a fault delayed second trips, which cause the same step: 3 more of 200 `protection` scenarios broke.

**A trip inside a fault** was held to 59.3 Hz, and recovered late. The restarted machines drift, so its margin fell from 9 to -2 within
0.15 s. After several jumps a unit now keeps its highest margin. Test: scenario `small-island-trip-in-fault`.
Some such trips recovered late, until a recovery shed [counted whole feeders](../sizing-and-finding-splits.md).
