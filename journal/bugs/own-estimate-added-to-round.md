# A relay added its own estimate to a round's reach

Superseded by the [local decision](../local-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** following a lead of an independent model tester of the trip path. With the 46 cheapest relays isolated for 0.2 s of
every 0.3 s, 4 of 8 plain trips shed 150 to 166%. 0.2.0 broke one of those four.

**Cause.** A round counts only relays that are certain to follow it, so its amount was 0 MW although it reached 16 ranks. A relay that
heard it advanced its table position by that reach, but recorded a shed of only the amount. Cut off again, it added its whole own
estimate to the position.

**Fix.** A relay records both parts of a round. Its own estimate is a position too, so it adds only what lies beyond both.

**Test.** Scenario `trip-with-flapping-links`. Of 50 other studies with random periods, directions and losses, 3 broke before and 1 after.
That one is a pair of the fleet's top-ups. No cost was seen.
