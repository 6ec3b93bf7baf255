# Restore for each island, and black start

**Problem.** Coordinators saw one grid. After a split, one unsteady island refused every restore, and a steady one was restored against the
reserve of both. A total blackout showed 41,887 of 95,000 customers, because only open feeders counted. The plant could not energize a dead bus.

## Where the division comes from

| Option | Result |
|---|---|
| The concentrators' islands alone | Rejected on paper: they are lost in a restart, a balanced split can be missed, and a total blackout is one island whatever is started in it |
| Line status alone | Rejected on paper: it is optional |
| The leader commits the division | Rejected on paper: views must survive a store election, and every input is repeated ten times a second anyway |
| Cut wherever any source cuts | Chosen. A cut too many only withholds reserve, and a cut too few lends reserve that is not there |

Two corrections were needed. A part with voltage and no machine contradicts its open lines, and would never be restored, so it joins a neighbour. And a
concentrator's division first expired after 1.5 s of wall time, so an outage of the summaries joined the islands. It now ends only when later summaries lack it.

A relay reports 0 pu for a missing stream too. Without `RELAY_ALARM_VOLTAGE_MISSING`, a failed PMU would be a dead substation.

## One restore or one for each island

| Option | Result |
|---|---|
| A program for each island | Rejected on paper: islands have no stable identity, so each split and rejoining would have to divide and merge programs, requests and orders |
| Island parameters on each interlock | Rejected on paper: 14 signatures, and a second program would have to repeat the choice |
| One program, and a context for each island | Chosen. `IslandContexts` presents an island as a grid. The 131 switching tests passed unchanged, because a whole grid gets its own context back |

An island that fails leaves the scope. Letting it wait was rejected: its feeders would close minutes after a request that they did not satisfy.
A split with no excursion passes every check on frequency, so a closing also stores its island's kinetic energy, and is withdrawn if that falls.

## What random studies found

Sixty studies on two small grids, seeds from 704001000 and 704002000, each had a split, three restores and random faults. Ten broke promise 5 at first.

| Studies | Cause | Change |
|---|---|---|
| 2 | An island of one bus had no frequency, because the concentrators had excluded that bus as a faulty sensor | Its relays' own figures count where an island has no others |
| 1 | A substation that was unheard while it was energized closed after 29.7 s | Coordinators remember an inferred outage, and concentrators date its end by the relays |
| 2 | The verdict judged a rejoined island by the history of one bus | It groups buses by their history |
| 5 | The limit on one step ignored governors, and refused 1.8 MW on a 24 MW diesel | The dip is also bounded by P / sqrt(M R). One remains, seed 704002006 |

Promises 4 and 5 then held in 38 fresh studies, with 242 closings: 30 on the two-area grid from seed 704003000, and 8 on the built-in grid from 704004000.
The switching explorer found nothing at depth 2.

## Opening a dead area

It is a third program of the same executor. Protected and unsheddable feeders stay closed, so no promise gets an exception and no relay needs a new
permission. On the built-in grid the unsheddable feeders carry 38.5 MW of 780.

## The plant

| Attempt | Result |
|---|---|
| A black-started unit with its normal governor | G12 cycled between 48.6 and 51.4 Hz, and the small island's turbine between 59.8 and 60.2 Hz for a minute. Droop of 5% is marginal on an unloaded machine |
| Turbine lag divided by 10 | The turbine settled within 5 s. G12, with a servo of 0.8 s, still cycled by 0.8 Hz |
| Turbine lag a tenth of the servo's | Chosen |
| A proportional synchronizer | No closing in 18 s, because the governors opposed the slip. The scenario's next line then closed out of phase, and 4.4 MW was shed |
| With integral action | Closings after 11 to 13 s, and nothing shed |

No option shortens the hold time for rehearsals or tests: it would be a setting that weakens a promise.
