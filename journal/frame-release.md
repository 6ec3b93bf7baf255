# When a frame is released

## Problem

At 2,000 substations, 1% of the datagrams are lost, so almost no frame is ever complete. Each waited until it was overdue: the peak of the recent delays, plus 10 ms.
A stall of one machine raised that peak for a second or two. At a trip, a tenth of the substations stop, so that frame always took the whole wait.

On real processes, 88% of the readings of the deciding sample had arrived 87 ms after the trip, at the median of seven trips, and the frame was released at 107. In single trips the gap was 13 to 46 ms.
It was the largest wait that [the table](full-size.md) showed.

## The rule

A frame is *urgent* if a meter in it, or in a later one, first shows its unit offline, or if a disturbance awaits its cut. An urgent frame is released once both of these hold:

- Seven eighths of the previous frame's substations have been in it for 2 ms. The fault budget explains that many missing ones.
- The *usual delay* has passed. That is the delay that 98% of the readings meet, in half of the samples.

Other frames wait as before, because nothing gains from their haste. A substation that misses an urgent frame counts as one whose datagram was lost.

## Options

Studies are `links` at 2,000 substations from seed 952000000. The two last rows had finished 58 and 48 of the 74 unit trips when their machines were needed. Real runs are the first seven of those trips, on 39 machines, one build after the other.
Times are ms of relief.

| Rule | Studies: median, p90 | Real processes: each trip |
|---|---|---|
| The peak and 10 ms, as before | 187, 265 | 206, 207, 218, 227, 250, 298, 344 |
| Seven eighths, and a running 98th percentile | Not run | 196, 197, 213, 229, 272, 298, 334 |
| Three quarters, and that percentile | Not run | 177, 190, 195, 211, 217, 220, 316 |
| Three quarters, and the median of each sample's percentile | 185, 239 | Not run |
| **Seven eighths, and that median** | 175, 208 | See [the table](full-size.md) |

On the built-in grid, the second row took the median of 35 `links` trips from 170 to 166 ms, and of 13 other losses from 216 to 211. The same two scenarios broke.

## Failures and wrong guesses

- **The running percentile remembered the start.** It rose 50 times faster than it fell, so the delays of a starting fleet left it at 58 to 100 ms for the whole run, which was often above the peak. The median over samples falls by 50 ms in a second.
- **Three quarters is better on stalling machines, and worse in studies.** One stalled machine held 3% of the substations, and with the failed tenth that is over an eighth. But a frame with that many missing counts as missed,
  and more trips needed a second sample. A real deployment has a host for each substation, so we kept the fault budget's share.
- **I first meant to release every frame early.** Then 2% of all trips would have lost their own meter's reading, and waited 20 ms for the next. That is the 99th percentile. Waiting for the meter's evidence costs no trip its first sample.
- **Two studies opened feeders before time 0 with the new rule, and I took that for its fault.** In the one that I traced, the plant was at 49.85 Hz and falling before any opening: a source of 2.5 GW at one weak bus made its initial state unstable.
  The trace did show that the usual delay began at 0, so it now begins at 60 ms and is learned before the first frame.

`UrgentFrameTest` and `DelayTracker.UsualDelayCoversManySlowSourcesButNotOneStall` test it.
