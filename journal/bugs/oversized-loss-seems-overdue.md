# A cut-off relay takes a punctual fleet for an absent one

Superseded by the [local decision](../local-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** a sweep, seed 512. Rank 44 opens for a loss of 83 MW, whose cut ends at rank 36.

**Cause.** The fleet sheds a loss with no unit after 140 ms if it is urgent, and otherwise after 240 ms. This one is just not urgent. A cut-off relay oversizes it
by more than the 20% that it allows for the threshold, finds the openings overdue, and uses the whole amount.

**Failed attempt.** The relay allowed 30% for a size that no telemetry gives. The gain showed only on this loss, and a fresh one broke.

| Broken | 20% | 30% |
|---|---|---|
| The scenario at 7 times | 2 | 0 |
| 24 similar losses | 0 | 0 |
| 60 fresh `blackout` seeds | 1 | 2 |

**Test.** Known failure `loss-with-random-relays-cut-off`.
