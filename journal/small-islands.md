# Small islands, and splits that no concentrator saw

Code: `src/concentrator/decision/split_rules` and `src/concentrator/islands`. It follows [finding and sizing a split](sizing-and-finding-splits.md).
Seeds are offsets from 903000000 in the `splits` profile, and they guided the work. The labels are model-labelled. *The rig* has no cut-off relays and no fixed stages.

## Problem

Of 200 studies, 41 broke a promise that the oracle keeps, and 5 had an avoidable collapse. The rig broke 107 of 849. After the first change below, its 105 were:

| Cause | Broken | Of them survivable |
|---|---|---|
| Machines slip poles, and the oracle loses them too. Feeders open before the units trip, which the verdict counts as an over-shed | 44 | 0 |
| The lines open in turn, and the import differs from the lasting imbalance by more than the tolerance | 21 | 10 |
| The island's only unit has no governor, so one feeder moves it by 2 Hz or more | 17 | 17 |
| Another island of one or two machines | 7 | 6 |
| Others | 16 | 10 |

In the studies, 10 of the 18 survivable failures had no network.

A large cut leaves a small island's capacitors connected. Its voltage rises to 1.1 to 1.5 pu, and frequency falls by a further hertz after an exact shed.
The fixed stages that remain are 0.02 Hz apart, so they open together. Of 24 such studies, stages opened in 14, and 11 of those islands then collapsed by over-frequency.

## What each change gained

| Change | Result |
|---|---|
| Extrapolate a swinging import by two samples | Rig: 107 to 105 broken. With no meters, 70 to 72 of 422 |
| Scale the least import that is shed with the island's inertia; accept a lone substation if the other side's exchange has ended | Rig: 105 to 98, and 72 to 66 |
| Replace silent load only once the swing equation shows that it is closed | Avoidable collapses in the 7 studies that it can affect: 3 to 1. Relief in one of them rose to 1.7 s |
| No advance of the stages at 10% of overvoltage, under a fleet | Collapses of the island in the 24 studies: 11 to 7 |
| And one more round if the fall would reach the stages | 7 to 3. Four islands that had only passed 48.8 Hz now broke a second limit, mostly 51 Hz |
| Size by the imbalance if a fault hid the exchange. Such a split had been taken for an old one, with no deficit | Rig with no meters: avoidable collapses 5 to 2 |
| A split before the first sample needs no balance | Seed 44: concentrators had taken the other island's units for tripped, and shed 78 MW |
| Start afresh when a large area is heard again, or a dead bus is energized | 51 MW had opened in `island-hears-summaries-but-is-unheard`, and 1.3 MW in `black-start` |
| After a split, voltage that has passed 1 pu oscillates, and does not collapse | One test split had lost its larger island to a shed of 56 MW. No change in 623 rig seeds |
| Move a substation whose angle follows the other island | 1 of the 3 misplaced in 103 rig splits with silent substations. One of the others is dead |
| Correct the import by the balance after the split, if unmetered power makes it uncertain | A concentrator had sized imports of 34 and 14.5 MW as 47 and 19 ± 7 to 10. Now 36.6 and 15.6 |
| Ignore a lone bus that was excluded 0.5 s earlier | A trip at a drifting substation had passed for a split, and 120% was shed |

The share of survivable splits that break a promise did not fall. From seed 903010000 it was 9 of 79 before, and 12 afterwards. Two of those were the false openings below. See also the [results](../docs/islands.md#results). These changes prevent collapses and false openings, which are a small part of it.

## What failed

- **Holding the stages until 47.67 Hz** in an overvoltage saved four islands, and opened more stages at once in the others. Two more collapsed.
- **Spending the whole tolerance** on the further round saved six islands and collapsed four. The amount must follow the inertia, and not the import.
- **Forecasting from the first 0.1 s after the cut** was wrong by a factor of two, because motors step then.
- **Comparing the swing equation with half of the silent load** replaced it in both traced cases. The overvoltage adds a fifth of the cut to the measured imbalance.
- **A common error of the lines' resistances** narrowed the import's standard error and not its error. **A smaller error share,** 0.3 for 0.4, fixed as many as it broke.
- **No aim above the import** where governors can cover the rest: 3 fixed and 1 broken of 251, and only the broken one was survivable.
- **Comparing a lone substation's exchange with the other side's imbalance** took a trip there for an ended exchange, beside drifting sensors.
- **The lower least import by itself** opened a feeder in 3 of 128 fresh studies, when links returned to a small island above nominal frequency.
- **Taking any jump for a new split** shed 7 MW when links returned, because buses that are heard again cause jumps.
- **Blaming the forecast** for the opening in `black-start`. Without that feeder frequency does reach 59.79 Hz. The fault was that no rejoining ended the incident.

## What is left

- With no network, a relay converts its deficit into a position in the whole grid's ranking. For S38 and S39 that was 240 MW where 375 was right, and a hydro island's first step was 70 to 90% of the right one.
- A swinging import is a conflict in the contract: the shed keeps the frequency limits, and misses the tolerance.
- The oracle may skip a feeder that is too large, which the order forbids. In an island with no governor that is often its whole advantage.
- Tie flows are still not read. They would remove the import's error of about 1 MW.
