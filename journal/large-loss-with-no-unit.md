# Large losses with no unit (open)

Superseded by the [measured decision](measured-decision.md): the code that this entry describes is [deleted](old-decision-removal.md).

In a harness with the plant, one tracker and ideal relays, 12 of 800 plain losses with no unit break a promise, and 25 of 600 losses in or near a fault. Most are over 100 MW, and
near the two largest stations. Line losses and a voltage that stays 3% high then move both measurements by a tenth. Known failure: `large-loss-in-fault`
(`protection` 85: 46 cut-off relays, and the hold to 49.4 Hz).

**Tried.** A recovery shed up to the whole tolerance, if frequency would otherwise leave the band. Late recoveries fell from 17 to 11, and over-sheds rose from 12 to 17. Not adopted.

| Traced collapse | Cause |
|---|---|
| `protection` 132, `events_faults` 140020081 | The machines slip 32 s and 3 s before the loss, with nothing shed. Its 150 MW source near S02 makes the plant unstable |
| `events_faults` 140030139 | A load drop has taken the mean voltage to 0.87 pu. The loss is not located, and units trip 0.65 s later. The oracle survives |
| `protection` 74003198 | 168 MW in a fault is held, a unit trips, and 46 relays have failed. The voltage collapses before the cut is complete. The oracle survives |

In `large-loss-at-weak-bus` the oracle also passes the minimum, at 48.60 Hz.

## Further traces and attempts

| Collapse | Cause |
|---|---|
| `protection` 160010007, 160020190, 160030160; `relief` 160030167; `corner_cases` 160020021; `unstable-grid` | Units trip on their own protection before the first loss, and before any feeder opens. No promise allows an earlier shed |
| `events_faults` 160030092, `large-loss-at-low-voltage` | The load drop alone collapses the grid, also with the loss removed. The machines already swing apart at the loss, so no flow locates it |
| `corner_cases` 160010006 | Three trips; fixed in [event-just-after-trip](bugs/event-just-after-trip.md) |

Each of these ran in the same harness, and none was adopted.

| Attempt | Result |
|---|---|
| A model error that grows with the square of the voltage's change | Sizes beyond 7% fell from 29 to 21 of 275, but 51 of 687 losses near the largest stations broke instead of 50 |
| The whole tolerance for a recovery shed, only below 49.5 Hz | 51 of those instead of 50 |
| Ending the hold 0.2 s before frequency would | 16 of 1,000 losses in faults instead of 18, and 8 of 426 cessations instead of 7. `trip-after-held-loss` and `large-generation-returns` still collapse |
| Raising a final size to the present balance and the course of frequency | With other changes, 14 of 500 pairs of losses instead of 15. `smaller-loss-among-openings` still sheds 89.8% |
| From 6 s, completing to one standard error under a measurement over 4 s | Fixed `loss-in-growing-oscillation`, but not `steps-of-a-ramp-are-missed` or `smaller-loss-among-openings`. Of about 730 losses, 6 were fixed and 8 newly over-shed |
| An error of the flows of 16% instead of 25% | No change in 445 losses, and `loss-in-shallow-fault-is-undersized` still sheds 88% |

With line reactances of 135%, 12 of 150 `relief` scenarios collapse. An ideal shed within the tolerance avoids 4 of them, and none of those for every amount and delay.
