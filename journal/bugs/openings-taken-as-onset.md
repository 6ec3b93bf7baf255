# After a network outage, the relays' own openings passed for the trip

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** a developer, while testing [trip-in-a-gap.md](trip-in-a-gap.md). The whole network was down for 0.26 to 0.9 s, and a unit tripped from 0.3 s
before it returned to 0.15 s after. Of 61 studies, 15 over-shed, by up to 195%, and two of those collapsed.

**Cause.** Concentrators ignore jumps for 160 ms after a gap, so they missed the onset, and the relays shed alone. Those openings then counted as a jump,
whose flows named the tripped unit. The load that had opened before that false onset did not count, and was shed again.

**Wrong guess.** That the ledger had lost openings in the gap. It had them all.

**Fix.** For 1.84 s after a gap, no first disturbance begins among openings. Telemetry then completes the trip. Three of the 61 still shed
110 to 116%, with no round at all: the relays' own amounts.

**Cost.** A further loss among those openings is left to telemetry and the frequency rules.

**Test.** Scenario `network-returns-before-openings`.
