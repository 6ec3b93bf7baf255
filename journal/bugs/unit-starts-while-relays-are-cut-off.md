# A unit started while relays were cut off, and they undersized a later loss

Superseded by the [local decision](../local-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

This stays open. **Found by** a sweep. One relay within the first 60% of a loss of 84 MW stayed closed.

**Cause.** Its table and model omit the started unit and that unit's inertia. Its signature sized the loss at 46 MW, and its fit of the whole trace at 35 MW.
A cut-off relay receives no telemetry of the start.

**Rate.** If the largest unit starts at night while the 46 cheapest relays are cut off, 26 of 40 later losses of 45 to 90 MW with no unit broke a promise. Each left a relay closed.

**Attempt.** If its table is over 5 s old and others have shed a loss with no unit, a relay raises its amount by 15%. That fixed the known failure, and left 22 of the 40 broken,
one of them newly. It was not kept: the error is about a half, and the same relay would exceed the fleet's reserve if no unit had started.

**Test.** Known failure `cut-off-relay-after-unit-start`.
