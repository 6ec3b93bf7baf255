# An old table or one failed link stopped or mis-sized rounds

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

An independent model tester of the trip path got 126% or 35% from a concentrator with old rows, and no round while one link between
concentrators was down. Presence ignored the table's age, and nobody withdrew when the sets of absent concentrators differed.

Each concentrator now excludes one that is two tables behind, and one end of each failed link. Only one is excluded for a table that is
still valid, because with two absent some relays are uncounted. Tests: `Membership`, `concentrator-returns-with-old-*.toml`.
