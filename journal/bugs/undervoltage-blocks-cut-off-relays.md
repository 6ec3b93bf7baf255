# A voltage collapse blocked the relays that had to shed

Superseded by the [local decision](../local-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** the `blackout` sweep, seed 260010053. With no network and three units off, G01's trip shed 50%, and the grid collapsed.

**Cause.** Within 0.12 s the voltage of 17 substations fell under `undervoltage_pu`, and stayed near 0.5 pu. Their relays had named the unit from 3 to 6 samples, but a relay
that decides alone waits 0.16 s for the fleet, and evaluates nothing at a blocked sample. The low voltage relieved so much load that the others measured no remainder.

**Fix.** Supervision reports a collapse if an undervoltage lasts 0.56 s, neither decays nor recovers, and has a frequency below the steady band. That excludes a line
fault and a bus without a source. A cut-off relay then acts on the signature of its last valid samples, if that names a unit at its tabled output.
It opens within 76% of the loss, because it cannot see whether others have shed.

In the harness, 3 of 7 noise seeds held before, with one collapse. Now 10 of 14 hold, with none. The others recover late or shed 66 to 89%.

**Failed attempts.** In a prototype, the whole loss as the amount, or a wait of only 0.1 s, passed 51 Hz in 3 or 4 of 7 runs.

**Cost.** A fleet that has replaced such a relay is over-shed by its load. A loss with no unit still leaves blocked relays closed.

**Tests.** Scenario `blackout-trip-collapses-voltage`; `Supervision.DetectsAVoltageCollapseOnlyInAConstantUndervoltageAtALowFrequency`.
