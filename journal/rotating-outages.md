# Rotating outages

**Problem.** A shortage of hours could only be served by one manual shed, so the same customers stayed off. The notice list must hold in advance,
although loads swing by 30%.

| Option | Result |
|---|---|
| Select each slot from live loads, fewest minutes first | Rejected on paper: one extra feeder in the first slot shifts every later group, so the notices are soon wrong |
| Store every group | Rejected on paper: 200,000 notices in each write of the switching state |
| Feeders whose midpoint lies in an arc of a circle of loads | Rejected on paper: it needs no iteration, but a group can be a whole feeder short of the amount |
| A cursor over the marginal price, from the loads at acceptance; live loads only add or spare feeders | Chosen. The state is one entry for each eligible feeder |

**Order of a change.** Alternating one opening step with one closing step would halve the peak. But each closing waits 5 s after any opening,
so 40 MW would take over 45 s, and not every opening would precede the closings. The whole next group opens first. It alternates only if coverage requires it.

**Bounds.** The first design opened a group in each slot whatever had closed. With one unreachable substation the log's interlock blocks every closing, so it
would have disconnected a further group each slot. The closing interlocks are now checked before each opening beyond the amount.

**Ownership.** The program closes only an opening that its order alone can have caused, and whose logged cause is `operator`. A restore's presumption of a cause is
not used. The cost: if a relay dies during the breaker's travel, that feeder waits for a restore by name.

**What suspends it.** `last_automatic_opening` also counts a crew's opening until that is logged, so a feeder fault would have suspended the plan. It uses logged causes and unit trips.

## Checks

One real run of 460 relays at peak, seed 7: 40 MW in slots of 90 s, the leader killed during the first change, and G06 tripped during the second.

| Figure | Result |
|---|---|
| Openings that differ from the notice list, in the two complete slots | 0 of 55 |
| The change of groups, with the failover | 39 s |
| Frequency before the trip; automatic openings | 50.00 to 50.11 Hz; none |
| The trip | Suspended the plan, and shed 98.6% of 42.2 MW |

In that run the simulated coverage raised `largest_unit_uncovered` for a trip of G02, in 1 of 16 simulations, with 680 MW armed. The program compares only MW, and does not react to that.
That alarm's rule has changed since, and the run was not repeated.

The explorer adds 5 events and 6 times, and kept every promise at depth 2 before the five events for islands were added; with those, only depth 1 was run. Extending it showed a fault of the explorer itself: every table had the same mock
signature, so relays dropped all but the first, and were unreachable after 2 s. Its earlier results therefore cover little beyond that time. Depth 3 was not repeated.
A first judge told the programs' openings apart by the log, which a rollback loses, and failed 27 of 52 tests. It now records who sent each order.
