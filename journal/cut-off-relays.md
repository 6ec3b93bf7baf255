# Cut-off relays and the first 60%

Superseded by the [local decision](local-decision.md): the code that this entry describes is [deleted](old-decision-removal.md).

## Problem

A cut-off relay must open if it lies within the first 60% of a loss. Three of 700 `protection` scenarios broke
that. A loss of 145 MW with no unit gives nearly the trace of the 110 MW unit tripping with its inertia. A
cut-off relay's posterior stayed at a median of 110 MW and a 99% quantile near 155 MW for the whole incident,
so its share of the median covered half of the truth.

It looked rare only because the profile seldom draws it. With 46 consecutive ranks isolated, losses of 60 MW or
more and half of them unit-less, 76 of 384 scenarios failed.

## First options

Each row is those 384 scenarios. The share is always capped 4 MW below a low quantile of the deficit.

| Share that opens unconditionally | Did not act | Over-shed |
|---|---|---|
| 66% of the median for 100 ms, then 61% | 76 | 0 |
| 80% of the median, then 64% | 37 | 0 |
| Also 60% of the 99% quantile, for 100 ms | 51 | 0 |
| Also 60% of the 90% quantile, always | 27 | 1 |
| Also 60% of the 99% quantile, always | 1 | 11 |

The next rows are from a later build, with a faster estimator.

| | Did not act | Over-shed |
|---|---|---|
| 99% quantile for 150 ms | 2 | 3 |
| 99% quantile for 310 ms | 1 | 5 |
| 99.9% quantile for 150 ms | 0 | 10 |
| 97% quantile, always | 1 | 2 |
| 99% quantile for 310 ms, while connected relays assume that silent ones up to 90% may still open | 1 | 0 |

The first guess was that anything past 100 ms had to over-shed. It does only if connected relays replace the
silent ones too early.

## First decision

The last row. On new seeds it took failures from 28 to 2 of 288. It costs relief time: over 192 scenarios each,
the p99 went from 242 to 248 ms with random faults, and from 318 to 360 ms when the 46 cheapest crash. The 98%
quantile for 210 ms with no such wait cost no time and left 6 of 288, but a promise comes before speed.

The quantile then proved too bold for the largest unit itself, where it opened rank 75 with no network. It is now
limited to 1.15 times the largest unit's output. With that, on a later build and new seeds, 2 of 288 still failed,
and the p99 with the 46 cheapest crashed was 318 ms, against 317 ms with no look-alike share. Relief with 46
consecutive ranks isolated was slower on that build: 234 ms at p50 and 496 ms at p99. With random faults the p99 over
288 scenarios was 256 ms, against 245 ms with no look-alike share. A unit-less loss well above
every running unit is not covered.

## Second design

That left 6 relays that did not act and 13 inversions in 20,000 `protection` scenarios, and caused many of the 39
over-sheds. Traces showed three faults:

| Fault | Example |
|---|---|
| A cut-off relay on a well-coupled bus has a higher lower bound than the connected relays at its rank, and opens 100 ms before them | Rank 62 had a bound of 100 MW and rank 61 one of 55 MW, for 110 MW |
| It could open at any time, so it opened after it had been replaced | Its median passed 37 MW at 388 ms |
| It subtracted the last incident's cut from an old table, although higher ranks had shed that load | 55 MW for 22 |

A sweep draws a cut-off relay at a critical rank too seldom to compare rules. So the plant and one estimator for each
bus ran alone on 13,133 first losses of the `protection` profile, and rules were scored on the recorded quantiles.
"Ahead" is the mean MW of the ranking by which a relay passes what the connected fleet commands within 40 ms. At
about 0.015 cut-off relays for each MW, it must be under 0.001.

| Rule at 80 ms: the lower of | Ahead, MW | Short of 60%, MW |
|---|---|---|
| 62% of the 90% quantile, and the 0.3% quantile | 0.0017 | 1.08 |
| 62% of the 99% quantile, and the 1% quantile | 0.046 | 0.34 |
| 62% of the 99.9% quantile, and the 10% quantile | 0.38 | 0.19 |

No single rule meets both promises. The relay now has three, each safe for a different reason:

1. **At once**, 62% of the median, under a bound stricter than the connected relays' limit. Any connected relay may
   propose the whole cut, so the fleet's first cut comes from its best buses and includes that rank.
2. **At the end of a window**, the bold rule. By then the first openings calibrate the connected relays, which are then
   completing the cut. It compares two probabilities, of lying inside 60% and of lying beyond the deficit. That
   replaced six constants. The window ends at 120 ms, the latest that lets the 46 cheapest be replaced within 330 ms.
3. **From 0.7 to 1.9 s**, if it was passed over. Order is then certain, but the load adds to a finished cut, so ranks
   have separate slots, the most probable go first, and each checks the share already shed.

Connected relays predict silent ones at their own lower bound of the deficit, not at the median. That always leaves
16% for a first cut, and its openings calibrate the estimate while the window runs. With 1 and 2 and the proposals,
`relief_cheapest` had a p99 of 350 ms in 150 trips (374 ms before, in 6,014), and 23 of the 68 scenarios that had
failed were still broken. These parts were not measured apart.

### What failed

| Attempt | Result |
|---|---|
| The window ended 60 ms after each relay's own confirmation | The fastest connected relay closed it at 120 ms while cut-off ones acted until 160 ms: 33.9 MW for 28.7. The end now depends on the rank. |
| All silent load uncertain for the whole window | 3 of 150 `relief` trips stopped just under 90%, and took 287 to 306 ms |
| Silent load in the first 45% taken as dead at 140 ms | Those took 211 to 224 ms, but a cut-off block that confirmed one sample later shed 112 MW for 93. Now only 5% of the loss is, until 180 ms. |
| Connected relays cover 62% of their median at a 2% risk | 38 MW for 26.5, when a starting unit gave some buses a median of 70 MW |
| The bold rule only once the trace showed 10% shed | A loss confirmed at 60 to 80 ms shows none in time: 8 of 300 unit-less losses with cut-off ranks broke the promise, against 0 without that condition |
| A window of 160 ms for the first 45 MW | At 3 mHz of noise a weakly coupled relay confirms 40 MW only at 160 to 200 ms: 29 of 105 losses of 20 to 44 MW with the 46 cheapest cut off. With 240 ms, 5 over-shed in a local round instead; none once rounds began from the relay's own reach and left out losses certainly under 39 MW. |
| The bold rule only without a status | A relay cut off just after the census held one for 280 ms. It must now be under 80 ms old. |
| Late openings judged on the sum of two losses | 53.9 MW for 19.3 + 22.5 |
| The unconditional cut at a second loss, in a connected relay | Its notice opened 15 lower ranks that had returned: 45 MW for 35. It now gives a status 80 ms. |

## Third design

The bold rule at 120 ms then caused most order failures. It assumed that openings were calibrating the connected relays by
then. With 20 ms of delay their top-up comes at about 250 ms.

**Invariant.** At each sample, a cut-off relay opens only as far as connected relays will have commanded within the order
allowance. Before calibration that is 66% of its median or its lower bound; afterward it is nearly the whole deficit.

Even with isolated relays placed at 45 to 140% of the deficit, none of 1,000 scenarios broke the order. So 1,493 whole-fleet
trips of 15 to 170 MW, about 40% of them with 10 to 20 ms of delay, ran with one extra relay in each substation that heard nothing and
operated nothing. Rules were scored on its quantiles, at every position, against the real times of the fleet's commands.
The table is for the 1,354 trips with no line fault; "ahead" and "short" are mean MW, as above.

| The bold rule at | Ahead, from 75 MW | Short | Ahead, under 75 MW | Short |
|---|---|---|---|---|
| 100 ms | 0.0023 | 0.138 | 0.0112 | 0.239 |
| 120 ms | 0.0009 | 0.093 | 0.0058 | 0.076 |
| 140 ms | 0.0001 | 0.071 | 0.0016 | 0.029 |
| **180 ms** | **0.0000** | **0.053** | **0.0000** | **0.014** |
| 120 ms, to 66% of the median | 0.0000 | 1.203 | 0.0003 | 0.152 |
| 120 ms, to the 0.1% quantile | 0.0000 | 0.357 | 0.0038 | 0.331 |

Waiting serves both promises. Its only cost is that a dead block is replaced 60 ms later, which would take `relief_cheapest`
past 350 ms. But every trace shows such a block, as a first cut that sheds little. Only then does the window end at 120 ms, with
the last two rows as its bold rule. Over all 1,493 trips, "ahead" fell from 0.0024 to 0.0002 MW and "short" rose from 0.046 to
0.053 MW. The p99 of `relief_cheapest` went from 331 to 330 ms in 200 trips, and that of `relief` from 232 to 234 ms in 400.

The pooled voltage step came later and made the connected first cut larger. On 1,200 new trips the same scoring then gave
0.0008 MW for the old rule and 0.0005 MW for the new one. The three largest of the four remaining trips had 20 ms of delay and a
loss of 52 to 64 MW, which a cut-off relay overestimated by 17 to 55%. The lower bound now applies gradually above 78 MW, which
was not scored again.

Wrong guess: that the share shed at 120 ms would show when the bold rule is safe. A late fleet also sheds little by then, and
that is the dangerous case. Conditions on it left 0.0030 to 0.0046 of 0.0048 MW.

### Other failures of that round

| Failure | Cause | Fix |
|---|---|---|
| 108.5 MW for 90.7; 125.9 for 104.8 | After a pause of 47 to 79 ms, a block confirmed the loss late and opened as it was being replaced | A relay that missed two samples since the onset takes no unconditional cut, late opening or first series. Barring it only after 120 ms was not enough. |
| A relay in the first 60% stayed closed, twice | Less probable late openings, or a cut at its limit, had used the margin | The margin that a late opening needs grows as its probability falls. With over 14% in doubt, connected relays leave 4%. |
| 56.4 MW for 51.0 | Late openings for the sum of two small losses | They use the posterior from before the further loss |
| 45.5 MW for 37.9 | At a further loss, a block saw nothing shed yet and cut for the sum | For 1.2 s it takes the earlier loss as cut. A further loss under 39 MW is left to the fleet or the rounds. |
| 109.0 MW for 91.5 | The total included a further loss two samples before the onsets did, so silent load was not in doubt | A fall of the shed share reopens the window |
| 83.4 MW for 71.7; 55.5 for 46.1 | The notice of an unconditional cut opened ranks that had returned | The last status counts them; with none, no notice is sent |
| 75.0 MW for 68.0 | A block that overestimated opened to 97% | Once calibrated, connected relays doubt silent load to 105% |
| 91.0 MW for 81.6 | A repeated command opened freed breakers that had been taken as dead | Two repeats instead of up to four |

Leaving a small further loss to the rounds has a cost with no network. For two losses of 10 to 45 MW, median relief went from
0.5 s (40 trips) to 1.0 s (200 trips), and trips with a gap in the order from 18% to 60%. None broke a promise.
