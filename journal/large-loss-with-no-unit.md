# Large losses with no unit (open)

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
