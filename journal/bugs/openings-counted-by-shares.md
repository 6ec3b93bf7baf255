# A short gap after a round shed the loss twice

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

An independent model tester of the trip path found six cases on real processes. With all relays cut off for 80 ms just
after a round, the round was repeated and the grid collapsed. Two gaps of one concentrator gave 134%, and outages or
restarts of three substations 117 to 128%. Four were caused by the fix in substation-gaps.md.

Each of a relay's two concentrators sent a sum of its openings, with a share of 0, a half or 1 that it inferred from its
own and its partner's newest gap. The shares added up to 1 only for the sequences of gaps that had been foreseen. The
receiver also froze sums after 20 samples, so an opening that was dated earlier vanished.

Shares are gone. Concentrators exchange each movement by feeder, and `MovementLedger` counts it once at its earliest
date. A load is used only once the movements that it omits have arrived. An opening whose date is awaited counts against
the limit, and is never dated before the last closed reading. A relay that one concentrator has only just excluded from
a round counts as pending there, because it follows the other.

Forwarding readings between partners was rejected: the handover of a closed feeder's share would still have raced with it.

The cost is one more datagram to each peer for each 88 movements, for half a second. A feeder can count as both open and
opening for one update, which only delays a further round. Updates have a new field number, so during an upgrade each
release treats the other's concentrators as absent.

Tests: `MovementLedger`, and the scenarios `network-gap-after-round`, `concentrator-two-gaps`, `two-substation-outages`,
`substation-outage-after-round`, `substations-restart-after-round` and `outbound-cut-before-round`.

A first version kept an excluded relay pending also when its other concentrator was absent. A healthy relay whose reports
had been lost then waited 160 ms for the next round, and `missed-step-is-measured-later` broke the order.
