# A concentrator that missed the onset still decided

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

An independent model tester of plain losses isolated one concentrator for 120 ms before a trip, and the grid collapsed. An outage of
all relays that ended at a trip shed 80 to 140%. A gap under 240 ms did not cost the leadership, and summaries with no round
stopped relays that had the whole trace.

Any missing frame now resets the history that selects the leader. A concentrator that may have missed the onset sends no empty
summary for 1.84 s, and no round for 0.5 s. Withholding only the summaries was not enough: a 23 MW top-up round silenced the relays,
and 152 MW was shed for 170. Of 24 varied studies of the short gap, 5 broke before and none after. The cost is inexact order after
an outage. Tests: `concentrator-gap-before-trip.toml`, `outage-ends-at-trip.toml`.

At first one missing frame handed the decision to the relays, which broke the order in `storm-on-slow-concentrators.toml`. The wrong
guess was that lost reports had excluded a relay; a longer exclusion time changed nothing. It now takes three frames in a row.
