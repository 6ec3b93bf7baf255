# A second loss just after the first was under-shed

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** the known failure `small-loss-among-openings`. In a harness with the plant, one tracker and ideal relays, 26 of 400 random pairs of losses broke a promise.

| Cause | Fix | Test |
|---|---|---|
| A trip's growth was limited to the fall of frequency, with no relief of load | The same relief ratio as for other losses | `small-loss-with-trip` |
| The final check for a merged loss skipped a trip whose balance exceeded its telemetry | It applies to both | `small-loss-with-trip-in-band` |
| A step under a quarter of the first was discarded as a swing | It stays if its flows are distinct | `small-step-in-swing` |
| Over a long window, a constant fitted better than a lasting drift | A third model changes the size once, during the openings | `loss-among-openings`, `small-loss-among-openings` |

The first three left 15 of the 400, and the last 11. No single loss of 300 changed.

**What remains.** A loss under about a fifth of the first is within the error of both measurements (known failure `smaller-loss-among-openings`).
