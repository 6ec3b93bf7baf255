# A long line fault just after a loss, with cheap relays cut off (open)

Superseded by the [local decision](../local-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** an independent model tester of the shed, in studies. With a long fault or a slow recovery of voltage just after a loss, 54 of 75 broke a promise,
also at `1410219`. Mostly a cut-off relay stayed closed, or the order broke. The worst shed 209% of 24 MW.

**Cause.** Not traced, and no fix has been tried. The undervoltage probably blocks the cut-off relays while they would size the loss.

**Test.** Known failure `trip-in-fault-is-oversized`.
