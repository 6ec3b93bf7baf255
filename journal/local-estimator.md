# What a cut-off relay believes: rounds, sags and a fair null

## Problem

[The first filter](local-decision.md) knew one prompt shed, took a sag for unrelated outliers, and compared a loss with a poor model of a swing. It had been measured
only with unit meters and backup trips. With neither, the fleet sheds later and in rounds, and the second round ended every track of the true loss.

## Method

A throw-away harness ran the plant, cached models and one decision for each of the 40 buses, at 0.2 core-seconds a scenario. The fleet was scripted, or replayed from a whole
study. No breaker opened in a relay's own substation, which is the case of a substation that is wholly cut off. Seeds from 1,000 guided the work, and the results use fresh ones.

A bus is *low* if its position after 1.9 s is under 60% of the loss. A *miss* is a loss with evidence under 6, and a *false belief* is evidence over 6 with no loss.
The *score* is the mean logarithm of the probability that a bus gives to within 15% of the true size.

## Results

The harness ran seeds from 940,000. The rules changed between the two columns too, and need evidence of 6 where they needed 9. The score depends only on the filter.

| Set | Scenarios | Low buses before | After | Score before | After |
|---|---|---|---|---|---|
| `relief` and `substations`, two rounds at random times | 80 | 16.6% | 0.7% | -0.95 | -0.12 |
| `substations`, one prompt round | 60 | 1.3% | 0.4% | -0.07 | -0.06 |
| `cut_off`, a trip in a sag | 91 | 20.1% | 1.8% | -0.99 | -0.23 |
| `cut_off`, a loss with no unit in a sag | 45 | 25.7% | 91.3% | -1.15 | -0.37 |

In the last row the filter misses 2.9% of the buses. The rules refuse the rest, because generation that returns in steps has the same trace as a shed.

| Evidence | 3 | 6 | 9 | 12 |
|---|---|---|---|---|
| Buses under it, in 360 trips of 48 to 170 MW with a prompt shed | 0.40% | 0.75% | 1.36% | 2.40% |
| Buses under it, in 240 losses with no unit | 0 | 0.02% | 0.04% | 0.12% |
| Buses over it, in 247 `short_circuits` with no loss | 0.55% | 0.24% | 0.12% | 0.04% |

Some bus takes a step in 13 of those 247, so faults still open feeders with no network.

Whole studies ran seeds from 930,000, 60 each, which is too few to show 1%. They preceded the last change of the filter, except the last row.

| Profile | Wiring | Broken | Note |
|---|---|---|---|
| `relief` | Basic | 0 | |
| `substations` | Full | 0 | |
| `cut_off` | Full | 4 | Three have no network |
| `cut_off` | Basic | 5 | The same four, and a harmful over-shed in which the first round replaced relays that had opened |
| `substations` | Basic | 0 | |

## Each change alone

These are on the guiding seeds, against the filter at that point of the work. Differences under a third of a figure are within the noise.

| Change | Set | Without | With |
|---|---|---|---|
| Up to four rounds, merging of equivalent tracks, and the release | Two rounds, low buses | 12.5% | 1.0% |
| The release alone | Sags, evidence under 3 | 2.9% | 1.6% |
| | Faults, false beliefs | 0.21% | 0.06% |
| A sag's end reverses its start | Sags, low buses | 12.0% | 6.3% |
| Likelier outliers while a sag is open | The same | 8.7% | 6.3% |
| The shape that the two jumps of a sag share | The same | 7.4% | 6.3% |
| Onsets and sheds inside a gap | The same | 8.5% | 6.3% |
| A damped oscillator as the swing, with line closings as events | Faults, false beliefs | 0.82% | 0.45% |
| Swings that recover from a run of outliers, and the release of every fault | The same | 0.45% | 0.10% |
| Whole feeders in rotation as the simulated shed | Prompt round, misses | 1.5% | 0.3% |
| | The same, sizes off by over a fifth (G03 taken for G04) | 1.1% | 3.8% |
| 64 draws for a unit | Trips, misses | 1.25% | 0.8% |
| 64 draws for a region | No unit, sizes off by over 10% | 10.0% | 6.4% |
| Factors at 85% of the trained ones | Trips, score | -0.134 | -0.120 |
| A common error of 6% in a size with no telemetry | No unit, true size below the 1% quantile | 1.6% | 0 |
| No late reversal without a fault | No unit, evidence under 9 | 0.96% | 0.29% |
| A step that reverses itself is a fault | Returning generation, buses that open | 26% | 22% |
| No track that the next pruning would drop | Trips, updates of a track | 3,050 | 1,870 |

The start on a fall, and a plant at one bus in half of a unit's draws, were checked only on the scenarios that prompted them. A unit that telemetry shows and the model lacks left 0.8% of
the buses low in the `protection` scenarios with a start, as many as with a rebuilt model.

## Cost

A trip takes about 2 ms of one core for each relay, a sag 5 ms and a physical fault 7 ms, on a busy machine. The first filter took 2.5, 3.5 and 4.5 ms. A connected relay only
detects jumps. Training takes 0.8 core-seconds where it took 0.66: subspace iteration replaced the eigenvalue solver, and a line's reclosing is no longer simulated.
The model keeps its size.

G01 trips at peak with all 460 relays cut off:

| Run | Relief, ms |
|---|---|
| Study | 453 |
| Real processes on 4 cores | 457 |
| Real processes on 2 cores, three runs | 460, 508, 516 |
| The same before the last row of the table above, one run | 601 |

## Failures and wrong guesses

- **A drift that adapts to each track's errors** was meant to replace the release. It raised both misses and false beliefs.
- **A second, wider copy of each unit** doubled the false beliefs, because faults had no such copy.
- **A weak area's unit in two halves** cut the misses from 0.8% to 0.6%, for 56 KB, and raised the false beliefs from 0.20% to 0.26%. It was not kept. G03 still passes for G04 at a fifth of the buses.
- **A source for each bus** gained nothing over 16 regions. The error of a size comes from voltage relief, which all buses share.
- **Better faults** (64 draws in two halves, or only resistive angles) moved misses and false beliefs along one curve. A resistive fault and a small trip with its shed are one trace.
- **A region's loss and its reversal is the best model of a purely resistive fault.** Making every reversal without a fault rare opened relays in two faults of 1 pu.
  It stays for the time of main clearing.
- **No line sources** would save a third of the model, and raised the false beliefs from 0.12% to 0.21%.
- **A sharper clearing, a share for trickling rounds, and local errors of a partial shed** changed nothing. The last two were removed.
- **A second loss** has evidence under 3 at 440 ms in 23% of the buses, because the first has removed the voltage support that the response assumes. Narrower or wider spreads, a larger
  error of the gain, and a swing in proportion to the change all left 21 to 27%.
- **A unit that starts after the last table** is still unknown. A rare copy of each source with that unit's inertia lost to a smaller loss on the known grid.
- **Samples under `undervoltage_pu`** hold a clean frequency. Filtering them from 0.25 pu raised the score in sags from -0.29 to -0.18. It was not kept, because the manual promises that nothing is sized from them.
- **Without the reclosing, a line's simulation escaped the test for finite values.** One bus's model was then invalid, and its relays never armed.

## What should be tried next

1. Pool the evidence of a substation's relays. Twelve relays of one bus gave 0 to 11 for one loss, from their noise alone.
2. Responses after the trip of each of the largest units, for second losses.
3. A fault and a line's opening as one simulated event. Most false beliefs are those.
4. A trip at a fault's clearing has no source, and a PMU's interpolation between frames is not simulated.
