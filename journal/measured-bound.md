# The measured bound on every opening

Superseded by the [measured decision](measured-decision.md): the code that this entry describes is [deleted](old-decision-removal.md).

## The problem

Once the plant solved short circuits, the decision shed for faults. A resistive fault is a real
load: it draws up to 400 MW, absorbs few Mvar and lowers frequency. Concentrators took it for the
loss of a source that is no unit, and a sag beside a trip for a second loss (322 MW for 170).
Cut-off relays took a fault and its clearing for a trip and its shed, in 41 of 60 random faults.

## The bound

`src/model/bound` says how much of a fitted step needs no further measurement.

- The header of a table gives the unmetered generation: load and line losses, less the units'
  outputs. A step beyond that and the tripped units is a fault or switched load, so it waits 500 ms.
- A step that was sized after a fault counts only as a trip with a second signal, or by the swing
  equation, whose error now includes the fault's swing.
- An urgent fall releases whatever generation can explain.

## Concentrators

| Change, in order | Result |
|---|---|
| Defer a step beyond the generation | The sag case sheds 168 MW. 8 of 150 faults still open feeders, and 2 collapse |
| Nothing after a fault but a certain trip or the swing equation | 8 old scenarios broke, most under 48.8 Hz: the swing equation needs 120 ms more |
| Release at the end of the hold, or for an urgent step with an urgent fall after the clearing | All 8 hold again |
| A fault's swing in the error of the swing equation, and a test of significance | Removed the openings of 1 to 4 MW for the losses that an open line adds |
| The ramp rule allows for a fault in its window | Removed the last 6 of 233 that were not at a power station |
| The emergency rule uses only the fall after a clearing | Applied to every fault, it collapsed `two-trips-in-shallow-fault`. It now applies only to one that drew power |

### A resistive fault at a power station

If the fault leaves the bus's export at 0.6 to 1.5 times the unit's output, it is that unit's trip
to the rest of the grid until the rotor has moved. Votes shed for 16 of 24 such faults at 40 ms.
These are the faults, of 119, that passed a threshold which 98% of 69 trips pass:

| Statistic | 60 ms | 100 ms | 140 ms | 180 ms |
|---|---|---|---|---|
| Size of the flows against telemetry | 76 | 76 | 61 | 46 |
| Variation of the export | 99 | 44 | 14 | 16 |
| The locator's margin over another source | 98 | 52 | 9 | 3 |

Later columns omit the faults that had cleared. The wrong guess was that the course of the export
would separate them by 80 ms: the decay of the subtransient flux cancels the rotor's first movement.
Requiring the margin to grow rejected one more fault, and was dropped.

So a meter's breaker position confirms or vetoes the trip at 40 ms. With no meters there are two options:

| With no meters | Such faults that open feeders | Cost |
|---|---|---|
| Shed at 40 ms, as the votes say | 16 of 24 | None |
| Wait until 140 ms for a margin of 15, and move the schedule of cut-off relays (commit 68c7bb8a) | 3 of 48 | 100 ms of relief time for every trip. Ten scenarios with two or three events within 150 ms fall as low as 48.1 Hz or miss the amount |

Ending the wait at a further event saved one of those scenarios and collapsed `fault-before-trip-is-sized`.
The wait was landed and then removed: it broke promises that the last release keeps, for every deployment
with no meters, to reduce a failure that meters remove. The failure is still open there. The rates of
false openings in this file were measured with the wait.

## Cut-off relays

One bus cannot always tell a trip and its shed from a resistive fault and its clearing. Faults
fitted a tabled trip with a median error ratio of 1.15 by signature and 0.78 by whole trace, against
1.0 and 0.58 for trips. The voltage a second later does not separate them either: its median change
was 0 after faults and 0.009 pu for each 100 MW after trips, with a spread of 0.02. Requiring a
neighbour's opening would leave a fifth of the relays closed in a true trip.

`loss_evidence.cpp` therefore accepts a signature only if it names a unit closely, or is within the
unmetered generation, and no jump but a shed has ended it. A fit of the whole trace needs a fall
after the clearing, a shed too gradual or too late for a clearing, or a very close fit. With no
network and no meters, faults that open feeders fell from 41 of 60 to 15 of 134. Most of the rest
are resistive, and clear when the fleet would have shed.

Two guesses failed. Requiring a tabled size kept relays with old telemetry closed. Accepting a fall
after blocked samples changed nothing, because the missed relays had never been blocked.

The first version required a probability of 0.9 for the unit, and gave a fit of the whole trace no
unmetered generation. Cut-off relays then stayed closed in 2 of the 200 seeds of the sweep tests. A unit now
needs only to be the more probable source, and a close fit counts the unmetered generation. On 200 fresh
`short_circuits` seeds from 581000000, the same 9 scenarios open feeders falsely (109 feeders against 107).
With no backup trip, a relay still stays closed in 4 of 200 `relief` seeds from 571020000, where the last release has none.
