# A small loss among the openings for a trip was not shed

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** a developer's family of a trip and a loss of 10 to 20 MW, 0.25 to 0.6 s later. As little as 60% was shed.

**Cause.** The openings left the second step unconfirmed, or hid its fall. The final completion skipped it, because telemetry had sized the trip.

**Fix.** Once final, such a step counts as the least of its flows, its lasting balance and the measured excess. In a harness with the plant, one tracker and
ideal relays, 31 of 300 broke and now 22 do, and on fresh seeds 12 and 8 of 250. Nothing broke newly in 900 scenarios of other families.
The median of the three fixed 19 of 950, but over-shed 5.

**Tests.** Scenarios `small-loss-among-openings-is-unconfirmed` and `small-loss-after-openings-lacks-fall`.

**Open.** Most of the rest have no jump of their own, as in `smaller-loss-among-openings`.
