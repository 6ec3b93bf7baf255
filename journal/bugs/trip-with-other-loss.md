# A trip together with another loss collapsed the grid

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** a developer's sweep of two losses within 150 ms, and repeated in studies.

**Cause.** The locator explained one jump by several trips, but not by a trip and a source that is no unit. Each was the other's rival, so
neither was confirmed, while the falling voltage kept frequency above the emergency. Votes could also confirm the smaller of two trips alone.

**Fix.** The two steps are one loss if together they explain every flow and absorb no Mvar. In a harness with the plant, one tracker
and ideal relays, 12 of 299 fresh pairs break a promise instead of 17, with 1 collapse instead of 2.

**Failed.** Accepting any steady rival took a neighbouring machine's swing for the second loss, and shed 115% of one trip. The rival must
now exceed the error of that swing, and a confirmed trip gains no second step. A second trip with a low margin was then taken for
another source, and 120% was shed, so a likely trip now prevents that.

**Tests.** Scenarios `trip-and-other-loss-share-a-jump` and `second-trip-is-no-other-source`.
