# A cut-off relay took a punctual fleet for an absent one

**Found by** a sweep, seed 512. Rank 44 opened for a loss of 83 MW, whose cut ends at rank 36.

**Cause.** The fleet sheds a loss with no unit after 140 ms if it is urgent, and otherwise after 240 ms. This one was just not urgent. A cut-off relay oversized it
by more than the 20% that it allowed for the threshold, found the openings overdue, and used the whole amount.

**Fix.** For a size that no telemetry gives, the relay allows 30%. The scenario failed at 2 of 7 times before, and at none after. 24 similar losses held before and after,
so the gain is shown only on this one. A larger error of the size still has the same effect.

**Cost.** With no network, such a loss at 1.25 to 1.43 times the urgent RoCoF is shed 0.1 s later.

**Test.** Scenario `loss-with-random-relays-cut-off`.
