# A relay's own decision, from a bank of simulated events

## Problem

A relay with no summary had two estimators, a timetable shared with the concentrators, and 3,700 lines of special cases. It broke 4.4% of
`blackout` and 10% of `cut_off` scenarios, and opened in 32 of 91 short circuits. With unit meters the fleet also sheds within 100 ms, which
leaves a cut-off relay four undisturbed samples where its signatures needed about ten.

## Design

[The manual](../docs/local-decision.md) has the rules. Three choices carry it.

1. **Loss and shed share their factors.** The old step responses fitted them apart, without the phase jump. A prompt shed nearly cancels its loss, so only a joint
   model predicts what remains, and the shed's own jump then measures the loss. The imbalance that an exact shed leaves is one more row.
2. **Faults and line openings are events of the same bank.** Evidence is then a fair comparison.
3. **Unexplained jumps are outliers,** so measurement sags, local switching and later rounds need no hypothesis.

## Method

A throw-away harness ran the plant with cached models and one decision for each bus: in a closed loop for no network, or beside a scripted fleet. It took 0.2 s
a scenario. Seeds from 1,000 and 2,000 guided the work, and seeds from 910,000 guided the last two constants. Its faults were 200 draws of
bolted and resistive short circuits, with line openings and reclosings, of which 190 keep the grid stable. It ran 20 buses of each.

| Step, with backup trip | `blackout` broken of 300 | Faults in which a bus opens, of 190 |
|---|---|---|
| Losses against a generic swing, decision at 280 ms | 10 | 96 |
| Trained faults and line openings | 18 | 12 |
| Decision at 400 ms, and faults that must clear | 39 | 32 |
| No onset in the past of a new filter, faults gone at 420 ms, wider error of the first top-up | 18 | 25 |
| Exciters' overshoot subtracted, sine window, recovery | 11 | 25 |
| A swing with curvature, and a cost for onsets in a swing | 11 | 12 |
| The fall rule | not run | 18 |
| Evidence of 9, and no share beyond the unmetered generation | not comparable | 9 |

Until the last row the harness judged only amount and frequency. It then also required every bus within 60% to open by 2 s, which 15 of 300 missed.
A study requires that in only half of `blackout`. With no backup trip, the fifth row broke 12.

## Whole studies

Each ran with `measured_decision`, unit meters and backup trip, so it also has the new concentrators. c057425d has neither wiring, and drew the same events with
other noise. The counts are too small to show 1%. No sweep ran with the wiring off, nor did `quiet`, `events` or `relief_blackout`.

| Profile | First seed | Broken | At c057425d | Note |
|---|---|---|---|---|
| `blackout` | 910,000 | 7 of 100 | 2 | Five over-sheds of large losses. The swing allowance then rose from 0.4 to 0.6, and the surplus error from 1.5 to 2 |
| `blackout`, after that | 920,000 | 1 of 120 | not run | Relief of the 24 losses from 100 MW: p50 471, p90 480, maximum 1,050 ms. On the earlier seeds c057425d had 369, 3,609 and 6,795 |
| `cut_off` | 910,000 | 8 of 72 | 12 | One of each is a collapse that no shed avoids |
| `substations` | 910,000 | 2 of 60 | no such profile | Relief p90 1,063 ms |
| `short_circuits` | 910,000 | 15 of 79 | no such profile | Five collapse with any shed or none. One opened a feeder with no loss on a stable grid. Nine have a trip at the clearing |

None was harmful. In the harness, those two constants moved broken losses from 100 MW from 8 to 5 and to 7, each alone, with the allowance at 0.65 and the error at 2.5.

Of the scenario files that isolate relays or stop every concentrator, 122 of 130 hold, and so do 18 of 34 known failures, some of which the wiring alone may fix.
These fail: `blackout-neighbour-trips-next`, `blackout-second-trip-is-not-oversized`, `blackout-trip-collapses-voltage`, `concentrators-start-after-trip`,
`cut-off-relays-see-gradual-return`, `exporting-feeders-reconnect-at-trip`, `table-expires-between-losses` and `two-large-losses-with-failed-nodes`. They were not traced.
Eleven recordings at 50 Hz gave the expected result in the harness. `zomara replay` cannot select this decision.

## Each option alone

The score is the mean logarithm of the probability that one bus gives to within 10% of the true size, at 1 s, beside a prompt fleet.

| Option | Score | Note |
|---|---|---|
| Residual as independent noise | -0.52 | Longer traces were worse than short ones, and a plain swing beat the true loss |
| Residual as a correlated curve | -0.30 | |
| No process noise that grows with the size | -0.23 | It had favoured small units |
| 64 draws for 32 | -0.21 | Twice the training; not kept |
| 10 regions for 20 | -0.24 | 16 are kept |
| More weight for the first samples in the factors | -0.23 | No change; not kept |

- **The surplus row** cut the common error of a remainder from 4.2 to 2.3% of a trip, and from 4.7 to 3.6% of another loss. Local voltage added nothing.
- **The first top-up** read 9% too high, because the exciters overshoot after the shed. That, and not the swing, caused 25 over-sheds. A window to 2.4 s
  leaves 3.6% of bias and 3.3% of error, against 8.2 and 4.3% at 1.9 s. A sine window beats a sharper taper, which left 9.4%.
- **The filter's own shed share** is good only to 6% of a trip and 9% of another loss, so it cannot replace that measurement.
- **Wider responses after a shed** cut second losses with no network from 13 to 3 broken of about 80. Widening 2.5 times more gave 7.
- **The fall rule** cut losses in a sag with no network from 32 to 20 broken of about 65. A low frequency alone as its condition opened in three more faults.
- **Screening** the sources of an onset about halved the time, to 3 ms for a relay and incident.
- **Half of the prior on "all unmetered generation"** removed most of a bias of -4% that the upper bound alone causes. Sweeps always lose the whole source, so
  it flatters them. The unmetered generation itself is off by up to 17 MW with no such source, and by 39 MW for one at the end of a loaded corridor.

## Failures and wrong guesses

- **Opening the first part with no message was not built at first** ([it was later](#opening-before-a-slow-round)). After five samples the median evidence for a trip is 2.9 and a tenth are under 0.4, because a
  resistive fault has not cleared yet and looks the same. Earlier prototypes gained 36 ms against signatures that knew no such fault. A round with a 100 ms round trip
  arrives two samples later. Partial sheds at different times would also spoil every other relay's fit.
- **Deciding at 280 ms** gave a median relief of 350 ms, but a weak area's trip is a fault that has not cleared, until it outlasts one.
- **Onsets inside a fault's jump,** started with free baselines, changed nothing (33 and 32 broken). A swing explains a ramp as well as a loss does.
- **A lower evidence for remembering a candidate** changed nothing.
- **Shares for a further loss** took other relays' top-ups for a loss and its shed, and were removed.
- The first version with the setting on armed no relay: the model had passed the limit of 256 chunks.

## Making it the only decision

Basic wiring had never been measured, and six scenario files failed with full wiring. The traces showed one main cause: relays reached different positions, and
adding the same top-up to each does not bring them together. Most changes below make relays act on the same size at the same time.

A second throw-away harness ran any profile with the plant, one decision for each bus, the fixed stages and the real verdict. It took 0.2 s a run, on up to four
plants for each seed. A quarter of the runs had no crashed relay. Its seeds were 1 to 600, and all of them guided the work. The filter was rewritten
in the same hours, so rows that are far apart do not isolate one change. A count of 10 varies by about 3.

| Broken, basic / full wiring | `blackout`, of 480 | Two losses, of 94 | Loss in a sag, of 108 |
|---|---|---|---|
| Start | 11 / 12 | 17 / 11 | 17 / 12 |
| A late shed is no fleet's; a known outage is remembered | 13 / 11 | 16 / 10 | 17 / 13 |
| The swing belief | | 16 / 13 | 13 / 9 (20 / 13 with it off) |
| *Whole* after a small shed, and earlier for a large trip | | | 12 / 7 |
| The new filter, and evidence of 6 | 9 / 10 | 12 / 10 | 11 / 3 |
| A limit on *whole*, the checks' errors, skipped checks | 9 / 9 | 12 / 13 | 7 / 4 |
| Swing belief from the jump, margin for recovery | 11 / 8 | 8 / 7 | 9 / 2 |

The last row's `blackout` has retrained models, and the harness also required local action within 60%, which four of the eight missed with a right amount.

### Whole studies on fresh seeds

These ran at 461b16ed, with `zomara sweep`. Relief is for losses from 100 MW, and a broken run counts as never relieved. Sixty runs cannot show a rate of 1%.
On 150 fresh `blackout` seeds from 790,000, the harness broke 2 of 300 runs with full wiring and 9 of 300 with basic. Seven of the 11 over-shed a loss with no unit.

| Profile | First seed | Wiring | Broken | Relief p50, p90 and maximum, ms |
|---|---|---|---|---|
| `blackout` | 781,000 | Full | 0 of 60 | 477, 480, 2,157 |
| | | Basic | 0 of 60 | 479, 2,154, 4,265 |
| `relief_blackout` | 782,000 | Full | 0 of 60 | 469, 479, 2,150 |
| | | Basic | 1 of 60, a late recovery | 471, 2,147, never |
| `splits` | 783,000 | Basic | 13 of 40 | |

None was harmful. With basic wiring, a first step that relieves 90% with a tenth of the relays crashed would pass 110% with none crashed, so the rest waits for a top-up.

The harness also took the network from other profiles. One of 240 `short_circuits` and one of 100 `splits` then collapsed where fixed stages do not, and two more splits
passed a frequency limit that fixed stages keep. Nine of 270 faults with no loss opened a feeder. `zomara replay` gave the expected result for all 12 field cases, and opened on none of 32 recorded sags.

### What each mechanism does alone

- **The swing belief.** With no shed, 1.2 times inertia times the fall, plus 0.75 of the load times the dip of one bus, gave 0.76 to 1.20 of a trip in 90% of
  buses at 0.6 s. Inertia alone gave 0.40 to 0.87. Units are 10 to 50% apart, so most buses then name the same one. G04 after G03 held in 2 of 8 plants before, and
  in 6 of 8 with it. With the window from the jump, it held in 22 of 24.
- **A late shed is no fleet's.** It mended a trip at which half of the buses took a share of the others' shed, 86 to 101%. The totals did not move, because
  the same weak areas fail by size.
- **Voltage collapse.** 14 of 16 plants hold, at 0.56 s or from 1 s. From 1.44 s it is 13. At 0.56 s a sag of 0.88 s opened before the fleet.
- **The error of a check.** The first has 4% in a calm trace and 9% in the largest twentieth of swings. Later ones have 3% for a trip and 3.5% otherwise.
  The filter's surplus explains 85% of a trip's error, and only 37% with no unit, so that one is shrunk to its mean.
- **A tenth that has not opened** as a second hypothesis lowered the smoothed count from 10.5 to 9.0 with backup trip. It raised it from 11.0 to 12.5 with none, where it is off.
- **Skipping a check that holds a shed** ended the double replacement in `top-up-coincides-with-replacement`, 127% before.
- **The swing's margin in recovery** mended `blackout` seed 19, where one area swung by 0.13 Hz after 10 s. Pairs of losses went from 16 to 15.
- **The load of an overvoltage.** A weak grid reached 1.23 pu after an exact shed. Relays took that load for G01's trip, and the grid collapsed at 52 Hz. It now sheds 115%.
- **A change of the relay's own load** was trusted for all cheaper ranks, which shed 112%. With an error as large as half of the change, it is 103%.

### Failures and wrong guesses

- *Whole* with no matching fall, given evidence of 9, changed no count.
- The swing belief at a fixed 0.42 s or 1 s after a jump, once the network was known to be down, gained nothing: 34 against 31 broken pairs, and 5 against 8 of 12 plants held. Relief hides too much that early.
- Any fall of voltage at a jump as the sign of a further loss over-shed. Swings trigger the jump detector, so it now needs a kink.
- Exciters can raise the voltage by 3% in 60 ms. That passed for a clearing, and moved the window onto the steepest part of the swing: 121% for G04.
- Replacing the filter's size where the swing belief disagreed traded over-sheds for under-sheds.
- A dead band of 6% for the first top-up changed nothing but the relief, whose p90 went from 2.2 to 4.2 s with basic wiring.
- Splitting the file did not lower the constants. The rules have 55, against 38 before.

### Opening before a slow round

Commit f6c9e852 has it, and the next removes it. Before its first summary, a relay opened within 60% of a trip whose evidence passed a limit. A round with a 100 ms round trip
arrives at the seventh sample. The first four columns are 30 `relief_latency` studies from seed 770,000. The others are from the harness.

| Limit | MW opened locally | Mean relief | Mean nadir | Broken | Buses that pass it by then | Faults that open, of 284 | `blackout` broken, of 240 |
|---|---|---|---|---|---|---|---|
| Off | 0% | 209.9 ms | 49.627 Hz | 0 | | | 4 |
| 9 | 14.5% | 209.4 ms | 49.631 Hz | 0 | 34% | 3 | 16 |
| 6 | 29.2% | 208.7 ms | 49.638 Hz | 0 | 66% | 7 | not run |

Relief counts 90% of the loss, so a first part cannot shorten it. A resistive fault looks the same until it clears. With no network, other relays take the first part for a
fleet, and the median relief rose from 471 to 651 ms. No setting keeps it, because no delay was found at which it gains.

## What should be tried next

1. Neighbours' table positions. A feeder of higher rank that has opened bounds the others' position from below, which no trace in a fault does.
2. Responses for the trip of a whole station, and after the largest unit's trip.
3. A bound on the shed of an island, from its own first step's effect on the RoCoF.
4. A remainder that counts the load which a lasting undervoltage hides. Only the buses of that area see it.
