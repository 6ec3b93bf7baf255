# Two properties of views that were not changed

## A breaker that recloses and reopens within 2 s

6 of 3,916 `scripted` scenarios were flagged for a wrong position. In each, a loss came during a restore,
and a cut-off relay opened a breaker that had closed less than 2 s before. All 16 flagged positions in
eight such records were true at the view's `as_of_s`, and those views were 0.06 to 1.4 s old.

Both checkers compared a position with two instants only: the view's arrival and 2 s before it. The breaker
was open at both, and closed in between. Our verdict now requires the position to have been true at some
instant from `as_of_s` to the arrival. **The independent checker still flags these views.**

| Way to satisfy it | Why not |
|---|---|
| Show a closing 2 s late | The view would show an energized feeder as open, and contradict its own `as_of_s` |
| Show a reclosed breaker as unknown | A healthy feeder must never be unknown |
| Hold the view until the cut has ended | A cut-off substation reports nothing for 1.5 s, so operators would lose their view during an incident |

## Age after a whole substation is lost

With two relay machines lost at 10,000 relays, the p99 age of a view was 1,422 ms, for a target of 250.
Load is not the cause. In those 20 records, the oldest of the 915 views outside the 1.7 s after the loss was
226 ms. Inside it, 100 of 132 were over 250 ms.

A view is as old as its oldest known breaker. Nobody reads the breakers of a lost substation, and they stay
known for 1.5 s. Until that timeout, a lost machine cannot be told from a slow one.

| Option | Why not |
|---|---|
| Unknown after 250 ms | 84 of 900 real trips on 4 cores, with no substation lost on purpose, had a reading older than that. Showing a healthy feeder as unknown breaks a promise, where the age misses a target |
| Leave silent substations out of `as_of_s` | Their positions would carry a time at which nobody read them, and a cut-off substation does open breakers. The age would also meet any target by definition |
| Hold the view until the timeout | Each view would be young, and the operator would have none for 1.3 s |
| Report that the relays' processes have exited | Works for a killed process, and not for a lost machine or link |

The target is therefore **missed for 1.5 s after a substation is lost**.
