# Cut-off relays took a shed for returning generation

Superseded by the [local decision](../local-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

This stays open. **Found by** the `blackout` and `cut_off` sweeps, and by another developer. With the 46 cheapest relays cut off, or all, about 1 plain loss in 60 left a
relay closed within the first 60%. There was no line fault.

**Causes.** These buses have no usable signature, so the fit of the whole trace decides.

- A simulated shed opens the cheap feeders of the relay's own bus, and they had not opened. A return, which needs no such feeders, fitted
  up to e^15 times better, and outweighed its odds of 0.005 with no visible fault.
- A trip and the fleet's first openings made a dip of 0.008 pu. That counted as a fault, and gave a return odds of 6.

**Attempt.** With no visible fault, a second step by the time of the first openings is a shed, and a later return has a tenth of its odds.
The odds of a return in a fault fall with the fourth power of a dip under 0.014 pu.

**Its cost.** In a harness with 124 momentary cessations, 433 of 2,397 cut-off relays opened before. The three changes add 7, 5 and 3, and one
more scenario has an opening. Removing the return with no visible fault altogether added 32, so it stays.

Together with [the wait for a completion](top-up-repeats-completion.md), 9 of 180 fresh studies with cut-off relays broke, against 8. None of them left a relay
closed, before or after, so they show no gain. The two new failures shed 90.0 and 111.3%.

**Why it was undone.** An independent model tester then showed, on real processes, that cut-off relays opened 11 to 14 MW for generation that stops in a
fault and returns after 0.26 s. 5 of 29 such studies were newly broken. An opening with no loss is worse than a closed relay that others replace.

## Narrower attempts

In `cut-off-relay-sees-shed-without-fault`, the fit at 1.2 s is certain of a shed, and that at the deadline of a return. The voltage dips by only 0.002 pu.
A harness with the 46 cheapest relays cut off ran 400 lasting losses of 41 to 70 MW, and 400 momentary cessations in shallow faults. It has no fleet, so its rates are far above a study's.

| Rule | Losses with a closed relay | Openings in cessations | Cessations with an opening |
|---|---|---|---|
| Unchanged | 94 | 1,394 | 229 |
| No return if the dip is under 0.0035 pu | 76 | 1,432 | 236 |
| The same, only for a second step at 0.4 to 0.6 s | 93 | 1,400 | 231 |
| With such a dip, act at once on a first fit that is certain of a shed | 88 | 1,395 | 229 |
| With such a dip, use that fit in place of a return at the deadline | 89 | 1,395 | 229 |

The last two fix that known failure, and neither of the others. On 400 further losses the last gave 92 against 98. But in full studies of the 11 that it changed, the same 2
broke with and without it. None was kept: each adds an opening with no loss, and no fresh study showed a gain.

**Tests.** Known failures `cheapest-cut-off-relay-stays-closed`, `cut-off-relay-sees-shed-without-fault` and `cut-off-relay-takes-shed-for-return`.
Scenario `cut-off-relays-see-quick-return` fails with the attempt.
