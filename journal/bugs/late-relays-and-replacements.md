# A late relay and its replacement both opened, or the relay never did

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** an independent tester of plain losses. With the 46 cheapest relays cut off, G03's trip shed up to 135%, or
left cheap feeders closed. Relays that reconnected after the round stayed closed.

**Causes.**
- The first round is then small. Its openings show as no jump, but spoil the signature's fit, so relays waited until their deadline.
- The fleet replaced them after 0.5 s.
- At the deadline, the same poor fit rejected the loss if frequency had recovered by then.
- A summary stopped a reconnected relay from deciding, and no further round came.

**Fix.**
- A spoiled fit is trusted if it has some evidence, frequency has fallen 0.09 Hz and the voltage shows no fault.
- Once a tenth of the silent load within 75% of the loss has opened, those relays are cut off and not crashed.
  `LateReservation` then counts the rest against the limit until their deadline, unless that imbalance would cause an emergency.
- The deadline's test uses the lowest sustained frequency, and not the present one.
- A relay that has missed a round opens by its deadline if the newest round still reserves its load.

Of 18 studies with the cheapest cut off, 5 broke before and 1 after. Of 12 with a reconnection, 5 and 1. These seeds guided the work.
On 36 fresh ones, 4 broke before and 1 after.

**Failed attempt.** Remembering that a fit had been close before the openings changed nothing in the case that showed the bug.

**Cost.** If over a tenth of the loss is on late relays, relief takes 1.8 s in place of 0.66. Crashed relays are replaced as soon as before.

**What remains.** If no silent relay opens early, the fleet cannot tell them from crashed ones, and still replaces them.

**Tests.** Scenario `cut-off-relays-open-late`; `ProtectionTest.ReconnectedRelayFollowsAnExpiredRoundOnlyWhileItsLoadIsReserved`.
