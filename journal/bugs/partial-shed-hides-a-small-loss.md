# A partial shed made a loss of 41 MW look too small

Superseded by the [local decision](../local-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** the scenario `blackout-smallest-promised-loss`, when a change in the servers moved its noise. With no network, one relay
within 60% of the loss stayed closed.

**Cause.** Its signature gave 31 MW, which needs a lasting low frequency before a relay acts. Others had shed 58% by the deadline. The fit
of the whole trace took that for the partial return of 27 MW, which is under the limit for any step, and replaced the signature.

**Fix.** At the deadline, a certain and overdue signature under `standalone_loss_mw` stands if the fit is smaller and has a second step.
A complete return still opens nothing.

**Cost.** If 27 to 40 MW stop in a fault that the bus does not see, and part of them return, a cut-off relay can open before the fleet.

**What remains.** A relay with no signature can still take the shed for a complete return ([shed-taken-for-a-return.md](shed-taken-for-a-return.md)).

**Test.** Scenario `blackout-smallest-promised-loss`.
