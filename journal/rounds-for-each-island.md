# A round for each island

Code: `src/concentrator/islands`, and `island_set` and `island_monitor` in `src/concentrator/decision`. [The manual](../docs/islands.md) has the rules.

## Problem

After a split, concentrators could only tell relays to decide alone ([the earlier rules](rules-after-a-split.md)), which took 0.5 to 1 s and sized the
fall with the whole grid's inertia. In 120 `splits` scenarios, 12 passed a limit that fixed stages keep, and 3 of those collapsed.

## Options

| Question | Options | Choice |
|---|---|---|
| How to find the split | Half a cycle of slip; absolute flows against each side's balance; the *change* of flow that the slip implies, against each side's change of power | The last. The first takes 0.5 s or more. The second needs the angles from before the event, which a gap or a sag spoils for good. Only the last was built |
| How to size it | The jump of each island's balance; its load less its setpoints from before the event | The second. It needs no sample from a fault, and is as good with no meters. Its standard error was 0.2 to 1.3 MW |
| What runs afterwards | A small controller for islands; the usual estimator and planner on a smaller `Grid` | The second, so later trips, silent relays and top-ups exist once |
| How relays hear | A summary for each island; one that holds all | One. A host keeps only the newest summary of each concentrator |

## Results

Broken scenarios in the rig, on the same 207 `splits` seeds from 2000 that have a network, less what the oracle shares. They guided the work.

| Step | Meters | No meters |
|---|---|---|
| Slip test, static size, an estimator for each island | 21 | 19 |
| The new estimator takes its meters' state from the old one; detection also in a fault; dead islands | 40 | 42 |
| A dead island plans nothing, and the fit ignores samples from before the split | 12 | 16 |

Urgent splits were found 0.08 to 0.2 s after the line opened. No split was declared in 371 `protection`, `imitations`, `short_circuits` and
`events_faults` scenarios with no meters, nor in any scenario file. Four of 100 `line_outage` scenarios declared one around the weakly tied largest stations, probably as machines slipped poles.

Whole studies of 100 fresh seeds from 7100000 had 3 harmful scenarios and no harmful collapse. But 28 of the 64 that the oracle does not excuse broke a promise.
Of the 17 of those with a network, 12 have a collapse, which in the ones that were read is a surplus island's over-frequency or a pole slip. One real-process run shed 98.7% of an import in 237 ms.

## Wrong guesses

- **Waiting for a fault to end** looked safe. A split's own dip of voltage often passes for a fault, which delayed one detection from 0.2 to 0.44 s. The slip test needs no such guard.
- **Replaying the last seconds through the new estimator** gave it equations with the tie lines' flow missing. It fitted its error terms to them, and then saw steps of 100 MW.
- **A dead island has a deficit,** so it shed, in 26 of 207 scenarios.

## What is left

- A surplus needs generation to be run back or tripped, which nothing does.
- When one line opens shortly before the last, the contract's import is a point of a swing. One case had 11.4 MW against a lasting 3.4, and no amount satisfies both.
- Cut-off relays add to an island's shed: 168% in one study.
- Unmetered generation widens both sizes by half of its output, because its island is unknown.
