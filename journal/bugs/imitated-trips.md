# Other events passed for a unit's trip

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** the `protection` and `events` sweeps. The unit's inertia and response were then missing from every measurement, and
as little as a fifth of a loss was shed.

| Cause | Fix | Scenario |
|---|---|---|
| The flows of a stiff bus are too noisy to contradict the unit's output | A balance 3 standard deviations under that output refutes an uncertain trip | `loss-at-stiff-bus-imitates-trip` |
| A fault at a power station was confirmed as a trip of size 0, and stayed one after it cleared | The next jump reopens it as a fault | `fault-imitates-trip-before-loss` |

Conversely, a second trip within 0.1 s passed for the clearing of a fault, and the restarted playback named only one unit. A jump after
an evident trip now only extends it. In a harness with one tracker, 11 of 35 `three_trips` collapse avoidably, from 28.
In some of the rest, every bus falls under `undervoltage_pu` within 40 ms, which blocks every element.
