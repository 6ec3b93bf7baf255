# Cut-off relays shed all of a small loss before the fleet

Superseded by the [local decision](../local-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** an independent tester. With the 19 cheapest relays cut off, a loss of 27 MW shed 118 to 126%.

**Cause.** From 26 MW, a relay that saw no opening on schedule took the network to be down. The fleet is later for so small a loss.

**Fix.** That conclusion needs 35 MW, and no swing from an earlier event. A smaller estimate still starts an incident, whose
top-up sheds the loss if over 10 MW remains after 5 s.

**Test.** Scenario `cut-off-relays-see-small-loss`.
