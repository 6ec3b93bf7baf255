# An emergency over-shed two trips in a fault (partly open)

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** a developer's studies of several losses: the grid collapsed by over-frequency.

**Cause.** The emergency rule allows for a tripped unit's inertia. It applied that share to the imbalance after its own openings, and not to the
whole fall, so a later round was no lower bound.

**Fix.** The share applies to the whole fall. Known failure `two-trips-in-shallow-fault` passes both frequency limits, but no longer collapses.
`two-trips-in-deep-fault` still does, because the allowance covers one unit.

**Cost.** In a harness with the plant, one tracker and ideal relays, 76 of 300 double trips in a fault break a promise instead of 74. The two further ones just pass 48.8 Hz.
