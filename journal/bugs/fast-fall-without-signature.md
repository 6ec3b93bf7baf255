# With no network, a large loss in a line fault passed 48.8 Hz

Superseded by the [local decision](../local-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** a developer, with the new profile `cut_off`. A throw-away harness ran the plant with one decision for each bus.
It broke a promise in 67 of 131 losses in a fault with no network, 48 of them under 48.8 Hz.

**Cause.** The fault hides the signature, and the fit of the whole trace waited for its deadline. Until then only the
emergency rule acted, from 49.19 Hz, with 70% of one bus's RoCoF. The fit could have named the unit 0.4 s after the trip.

**Fix.** A fall that has passed the fleet's hold and threatens the minimum is fitted at once, for the usual share. If it
goes on, a second fit gives the whole amount. The harness then broke 26, and 2 passed 48.8 Hz. Cheap cut-off relays also
open before the fleet must replace them.

**Failed attempts.** The first fit at 49.45 Hz opened leading buses before the fleet. The second at 49.15 Hz left 17 under
48.8 Hz, so it is that late only after an opening in the substation.

**Cost.** A bus beside G01 leads the grid by 0.2 Hz, and opened up to 0.17 s before a working fleet. That broke the order in 4 of 30
fresh studies with a tenth cut off. A relay that has named a unit now waits until that trip would have ended the fleet's hold,
which cured 2 of the 4. Waiting also for a loss with no unit shed 121% in `emergency-replaces-cut-off-relays`. The order can still
break there, which does less harm than the over-shed and the nadir that the rule prevents.

**Fresh seeds.** In 148 `cut_off` studies before that wait, broken promises went from 23 to 15: with no network, from 9 to 2 of 28 in
a fault, 5 to 4 of 22 after a loss, and 4 to 2 of 28 after a manual shed; with a tenth cut off, from 3 to 6 of 30 in a fault, and
2 to 1 of 40 otherwise.

**Tests.** Scenarios `blackout-large-trip-in-fault` and `cut-off-relays-lead-the-grid`; `CutOffRelay.FleetWithNoNetworkCompletesAShedAfterALineFault`, which now
holds all six units to 10%.
