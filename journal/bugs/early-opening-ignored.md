# A cut-off relay ignored the fleet's early opening

Superseded by the [local decision](../local-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** another developer, in `protection` seed 260010298. A relay 40 ranks above the cut opened 9.8 s after a trip that the fleet had shed.

**Cause.** Its distant bus saw no jump from the shed, so its signature found the openings overdue, and it topped up as with no network. A breaker of its own substation
had opened on schedule. Only a relay that had decided before that opening took it as proof of the fleet.

**Fix.** A loss is not overdue if the substation's first opening came before any cut-off relay's can.

**Cost.** With no network, an unrelated opening within 0.2 s of the onset lowers that substation's first step to 76%.

**Test.** Scenario `cut-off-relay-sees-early-opening`.
