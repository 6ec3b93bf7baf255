# Cut-off relays were replaced, and then opened

Superseded by the [measured decision](measured-decision.md): the code that this entry describes is [deleted](old-decision-removal.md).

Sweep seed `protection` 74000318 shed 133 MW for 87 and collapsed. The emergency rule replaced silent relays before their
deadline. That deadline also counted from a fault's first jump, and ignored a fault just after the trip.

The rule now waits until the forecast nears the minimum. With the cheapest 46 cut off and a large loss in a fault, 8 of 40
tuning runs break promise 1, from 27, and none collapses, from 3. With them crashed, none of 20 does, as before.
The cost is a lower nadir: `protection` 85 no longer over-sheds, but reaches 48.75 Hz.
Tests: scenarios `emergency-waits-for-cut-off-relays` and `fault-delays-cut-off-relays`.
