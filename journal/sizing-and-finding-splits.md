# Finding and sizing a split, by the mechanisms of its failures

Code: `src/concentrator/islands`. It follows [a round for each island](rounds-for-each-island.md). Seeds are offsets from 703000000. *The rig* is
`tests/concentrator/decision/fleet_rig.hpp`, in which a cut-off relay opens nothing. *Survivable* means that the oracle has no collapse.

## Problem

Of 106 whole studies with a network (seeds 0 to 149), 26 broke a promise that the oracle keeps. The labels are model-labelled.

| Mechanism | Studies |
|---|---|
| Machines slip poles in one island, and the oracle collapses too. We shed in its surplus, or out of order as units trip | 12 |
| A small island's frequency is poorly damped, and passes a limit after a right shed | 7 |
| An earlier line trip leaves the import swinging, so it is not the lasting imbalance | 4 |
| The split is found late, or a silent substation is on the wrong side | 2 |
| A resistive fault is shed | 1 |

The rig also crashed. An island's unread load was indexed by the whole grid's buses, which wrote past a vector.

## What each change gained

Broken survivable scenarios in the rig, of 385 (seeds 1000 to 1899 with a network) unless stated. These seeds guided the work.

| Change | Result |
|---|---|
| Size by the import before the last opening; assign silent substations by their power; a second window of 15 samples | 39 of 174 to 34 of 222 |
| One side's balance suffices | A faulty meter had delayed detection by 0.9 to 2.1 s in 3 scenarios |
| The voltage rule sheds nothing in a surplus, and a split counts as a step that must settle | 55 to 45 broken among those that are not survivable |
| For 1.6 s the new island's models count as upset, and steps as following a fault | 64 to 56 with no meters. Each alone: 60 (at 0.4 s) and 64 |
| Undo a trip that leaves its island unbalanced | One test shed 216% without it. No change in the sweep |
| Prefer the imbalance to an import that is twice as uncertain and not significantly different | 13 to 10 of the 43 that it affects, with no meters. None with meters |
| Line positions on every line | 46 to 32. Median relief of urgent imports 204 to 138 ms |
| A recovery shed counts whole feeders, opens nothing in a surplus, and avoids the maximum | 62 to 41 of 302 with a small island (also seeds from 10000), and 9 collapses to 6. Without the last part, 58 and 11 |

## What failed

- **Aiming at the top of the tolerance** when frequency falls fast: 47 to 51. The surplus returns as an over-frequency.
- **A resolution from the island's own largest unit:** 47 to 47. It kept four islands above 48.8 Hz, and shed for the swing after a fault in as many.
- **Smaller emergency rounds** on a small island did the same, and turned excursions into collapses.
- **A split with one side wholly silent,** found from the other side's balance alone. It fixed one case beyond the fault budget, but 16 of 200 `substations` scenarios
  declared a false split after a trip. The commit "Find an island whose links have failed with its lines" has it.
- **Believing any position once the exchange has ended.** When one of two lines trips, the other takes up the flow only as the machines swing, so the exchange is near 0 at first.
  With one false position, 11 of about 150 line trips became splits. Now all lines of the cut must have opened together, and none did.
- **Comparing only the ends of the long window** declared a split when another line had opened at its start.
- **Waiting for the long window** at a concentrator's start let the estimator reject one island's buses first. It took the jump of their models for trips of 81 MW.
- **Waiting 0.44 s before replacing silent relays** in a new island, because those that run open at once in a fast fall. It avoided one of three such collapses in studies, and broke two more of 55 in the rig.

## On fresh seeds

The rig broke 50 of 586 survivable splits with meters (from seed 100000), with 2 avoidable collapses. Another 106 broke only what the oracle breaks too. Relief of 231 large imports was 206 ms at the median and 381 ms at p90, and 20 took over
500 ms or never came. [Whole studies](../docs/islands.md#results) break more, because cut-off relays and fixed stages open too.

## The older rules

`is_split` and the list of separated substations are deleted. They had no balance to check, so a substation that drifted at a trip passed for an island. Two rules
replace their backstop: adjacent rejected buses that agree lower the summary's frequency, and an unheard relay believes its own fall.

## What is left

- Small islands. The oracle tries up to 11 amounts and times, and one of them often passes where no forecast from nameplate data can choose it.
- Pole slips are sometimes taken for splits (3 of 150 single line trips, all unstable). Nothing separates the machines or blocks the shed.
- The contract's import can be far from the lasting imbalance: 10 against 21 MW. We follow the contract, and exceed it only when frequency needs that.
