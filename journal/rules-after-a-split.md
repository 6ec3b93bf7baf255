# What a relay may take from summaries after a split

The [rounds for each island](rounds-for-each-island.md) supersede these rules. Only the refusal of rounds [remains](sizing-and-finding-splits.md#the-older-rules).

## Problem

Concentrators treat the grid as one machine. After a split they discarded a falling minority of buses as failed sensors and reported a
normal frequency, which blocked that island's fixed stages. For a falling majority they sent rounds to the island with the surplus too.

## Unblocking the stages

| Option | Outcome |
|---|---|
| Open lines from telemetry | Not built. It is 1 to 2 s late, and some lines report nothing |
| A second sensor over the station bus | Not built. It exists only with `backup_trip`. The concentrator that blocks a relay already has all sensors of its substation |
| Unblock whenever a substation agrees with itself | Not built. A substation can share one PMU, which `four-substations-drift` tests |
| A separate summary for each substation | It worked in studies. Real processes broadcast one summary to each host, so it would have failed there |
| **List the substation in the summary, unless its reading left the grid's with no step and no other substation agrees** | Kept |

A split needs a line to open, which is a step of phase at every bus, and a drift has none. Two cases remain ambiguous. A substation that
starts to drift within 2 s after a step passes for an island and opens its feeders (1 of 50 `imitations` scenarios, which held before). A single substation that splits
off in balance, and whose deficit comes later, passes for a drift and stays blocked.

## Refusing rounds

"High and rising" is not enough by itself. These are the trip commands that a rule would have refused in 120 connected studies of a
fault with a unit trip, of 7,056, and the studies that they are in:

| Above | Rising over | And the lowest bus is | Commands | Studies |
|---|---|---|---|---|
| 50.02 Hz | 100 ms | Anything | 120 | 17 |
| 50.1 Hz | 400 ms | Anything | 51 | 7 |
| 50.1 Hz | 100 ms | Anything | 3 | 3 |
| **50.1 Hz** | **100 ms** | **Below nominal** | **0** | **0** |

That rule caught only 37% of the commands in islands with a surplus. Most of the rest came after the island had collapsed by over-frequency,
so a relay keeps its last valid level, and refuses above 51 Hz. Others came while the minority was discarded and the lowest bus was high, so it
also refuses if it has seen no fall since the onset. Without a look back over the whole incident, that broke the order of a late completion. The
estimator's jump detector was a wrong guess for "no recent fault": it also fires in a swing.

## Rounds that mix islands

Most harm that remained was an over-shed by rounds sized from both islands. With every relay cut off, the same 80 splits did better than
connected: 6 islands were worse than with fixed stages, against 18. So a slip of half a cycle now makes all relays decide alone.

160 fresh splits into two islands with machines, by two to four lines, a quarter after a fault. Each figure counts islands that fixed stages keep from it.

| | Collapse | Over 51 Hz | Under 48.8 Hz | Opening in a surplus |
|---|---|---|---|---|
| Before (other noise) | 29 | 15 | 42 | 20 |
| Unblocking and refusing | 12 | 16 | 28 | 5 |
| **And deciding alone after a slip** | **6** | **4** | **23** | **1** |

In 120 `splits` scenarios from seed 31000001, harmful runs fell from 25 to 12, and harmful collapses from 7 to 3. None is newly harmful.
The cost is order: inversions rose from 16 to 40. A pole slip in a connected grid also counts as a split, which added an inversion to 4 of 120
`short_circuits` scenarios that collapse in every scheme. 50 `stress` scenarios did not change.

**A split is still sometimes worse than with fixed stages.** As a scheme of their own they start at 49.5 Hz, and as a backstop at 48.78 Hz, so an
import of over 100 MW can pass 48.8 Hz. A round that comes before the slip is detected can be far too large. A small island's relays size its
fall with the whole grid's inertia, and open too many of its few feeders. All three need a shed that is sized for each island.
