# A loss that lowered the voltage was shed too late

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** the `protection` sweep (seeds 74005902, 121000750). The voltage of the whole grid fell to 0.8 pu. That relieved
the load, so frequency stayed near nominal until machines slipped.

**Causes.** The step was confirmed only within three samples, by a test of the rotors' slip that such a loss fails. Its size was
limited by the fall of frequency, with too little relief of load. The cut then waited for silent relays and kept a part back.

**Fix.** A distinct step after which the voltage keeps falling is confirmed. The limit allows for the deepest dip with an exponent of 2.
Under 0.9 pu and falling, nothing is postponed or reserved. The cost is an over-shed if cut-off relays open after that.

**Tests.** Scenario `loss-depresses-voltage`. `large-loss-at-weak-bus` no longer collapses.
