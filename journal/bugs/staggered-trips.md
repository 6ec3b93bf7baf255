# Three trips within 0.1 s collapsed the grid

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** the `corner_cases` sweep (seed 140030030). In a harness with the plant, one tracker and ideal relays, 50 random trips of three
of the four largest units broke 26 promises that the oracle kept, 7 by a collapse.

| Cause | Fix | Broken, collapses |
|---|---|---|
| The second jump passed for a fault's clearing, and restarted the playback | It is a further trip if frequency has stayed low since the first | |
| A trip inside the first jump made its bus look as if it swung | The locator also tries the last four samples alone | |
| The emergency rule added up to 9%, or 24 MW, to a grid with a third of its inertia, and the rest tripped at 52 Hz | It adds only a safe surplus, unless frequency is heading for 47.6 Hz | 13, 3 (all three) |
| The third unit's flows fit badly at 0.85 pu | Beside two trips, a plausible third is accepted. A further step that the flows show already settles two samples earlier | 7, 2 |

Tests: scenarios `staggered-trips` and `third-trip-beside-two`; known failure `top-up-after-three-trips`, which asserts that nothing collapses.

**What remained** (see also [event-just-after-trip](event-just-after-trip.md)). In the two known failures of that time the oracle also passes the minimum: 48.57 Hz against our 48.74 in `three-trips`, and 48.34 against
48.36. The two remaining collapses lose 64% of the generation at night. The shed then raises the voltage to 1.39 pu, and the oracle reaches 47.6 and 48.2 Hz.
