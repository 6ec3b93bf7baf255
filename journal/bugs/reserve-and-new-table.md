# Relays that could only receive opened after their replacement

**Found by** the `protection` sweep (seeds 121000031, 121000666, 121001631): up to 149% was shed, with the cheapest relays cut off outbound.

**Cause.** Such a relay opens if its position is within the round's reserve. It took the position from its newest table, which
omits the feeders that have opened since the loss.

**Fix.** It uses the latched table. Test: scenario `reserve-outlasts-new-table`.
An independent tester saw the same on real processes, at up to 120% (scenario `replaced-relays-hear-later-rounds`).
