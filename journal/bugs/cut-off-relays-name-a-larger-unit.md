# Cut-off relays took a trip for a larger unit's

Superseded by the [local decision](../local-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

This stays open. **Found by** the developers. With the 46 cheapest relays cut off, G06's trip of 48 MW shed 118%.

**Cause.** 25 of the 46 relays size it as G05's 60 MW. Most give G06 under 2%, so the lower quartile is 60 MW too. They see no shed, and open through that amount.
No relay has failed, so nothing offsets the error.

**Attempt.** If frequency leaves time, and a unit of 70 to 92% of the size keeps a probability above 0.0001, the first step is 88% of the size. The known failure then shed 101%.

| Studies of G06's trip | Broken before | After |
|---|---|---|
| The 33 of 262 fresh seeds with the most openings in a harness | 0 | 0 |
| The 21 of 900, with varied noise and load exponent | 1, at 113.8% | The same, at 110.4% |

**Why it was not kept.** It fixed no fresh seed. Up to half of the relays meet that condition in a true trip of G05, and would shed less at first.

**Test.** Known failure `cheapest-cut-off-relays-oversize-trip`.
