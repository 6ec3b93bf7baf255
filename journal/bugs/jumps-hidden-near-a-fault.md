# A loss near a fault's start or clearing was sized wrongly

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** a harness with the plant, one tracker and ideal relays: 34 of 600 random losses in or near a line fault broke a promise.
Each scenario below also fails in a study, at 0 to 143% of the loss.

| Cause | Fix | Test |
|---|---|---|
| A jump raises the threshold of the next, so the clearing was missed and the playback was not restarted | A sudden rise of one bus's voltage is a jump | `clearing-hidden-by-loss`, `clearing-confirms-loss` |
| The same hid a loss just after the clearing | After several jumps, a bend of one bus's frequency is another | `loss-hidden-by-clearing` |
| A shallow fault's phase jump passed for a step | Until a clearing is seen, other buses may show a tenth of the step, not a quarter | `shallow-fault-after-trip` |
| Restarted machines hid a small step until it could no longer be confirmed | It can be confirmed for 0.5 s after the last jump, by a closer fit. With the usual one, a tester opened feeders by load switching | `small-loss-after-fault`, `two-switchings-in-fault` |
| A small loss, and then the fault itself, were discarded as load switching | A located loss stays, and the test begins before the jump | `DeficitTracker.KeepsASmallLossThatAFaultFollows` (no study fails) |

26 of the 600 still break (the oracle has since become stricter). Most are losses over 100 MW with no unit, whose size is 10% uncertain for a second after a restart.

**Failed.** The second difference of voltage alone also marks the end of a fall, and a bus that falls under 0.7 pu is replaced by a higher
voltage. Each restarted the playback in close trips: 35 and 14 of 50 triple trips broke, against 7.
