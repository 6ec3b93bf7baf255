# A large fleet repeated a round that opened nothing

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** a developer, in a harness with the plant, one tracker and ideal relays on IEEE RTS-24. It was not seen in the one study that was traced.

**Cause.** Above 512 relays a bin of the histogram holds several ranks. What remained of the last round's bin was spread over all of them, so the
same rank was selected until the incident ended. Each round counted as a shed in progress, which blocked the recovery shed.

**Fix.** That load is at the ranks above the covered one. With the other sizing fixes, 6 of 300 fresh seeds on that grid break instead of 8.

**Test.** `FleetLoad.RemainingLoadOfABinIsAboveTheCoveredRank`.
