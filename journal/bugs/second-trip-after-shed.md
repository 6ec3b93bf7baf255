# Cut-off relays and their replacements both opened for a second trip

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** the developers, in studies of two losses with a block of ranks cut off. 136% was shed.

**Cause.** The second trip came 0.2 s after the first one's openings, which spoiled its signature. So no cut-off relay opened early, the fleet took them
for crashed and replaced them after 0.5 s, and they opened at their deadline.

**Fix.** For a loss within 1 s after an opening, the fleet awaits silent relays while inertia alone keeps frequency above its minimum. The scenario
sheds 104%. Of 28 fresh pairs of trips with 46 ranks cut off or crashed, 1 broke promise 1 before and none after.

**Cost.** That loss is relieved after up to 2 s. The nadir of those two cases fell by 0.2 and 0.3 Hz, to 49.42 and 49.21 Hz.

**Test.** Scenario `second-trip-just-after-shed-with-cut-off-relays`.
