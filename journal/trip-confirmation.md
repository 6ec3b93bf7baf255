# Confirming a trip sooner

Code: `deficit_inference`, `trip_score` and `zone_fit` in `src/concentrator/estimation`. [unmetered-decision.md](unmetered-decision.md) has the design that this changes.

## Problem

Two kinds of trip waited for samples that tell them from a resistive fault at the station.

- A unit whose substation and meter fail with it took 230 to 350 ms over real links, against 170 for other trips. That is a tenth of the trips of `links`.
- With no meters the median was 190 ms, against 144 for the release that shed at the first sample.

We believed that the first kind waited 0.2 s for primary protection. It waited three samples after the jump, and was then accepted on its MW alone.
So it was slow and unsafe too: 59 of 400 faults of about the unit's size at such a station were shed.

## Method

Counts are from `tests/concentrator/decision/fleet_rig.hpp`, which has no network, so its relief is about 70 ms less than over the links of `links`.
An *imitating fault* is three-phase at a unit's bus, with a resistance that draws 1 to 2.9 times the unit's output at nominal voltage. About half pass the test of size.
Half have no reactance, and the others an X/R of up to 0.3. A fifth last 0.2 to 0.4 s. Half of all runs have random noise and load exponents.
With a failed station, a tenth of all substations fail with it. Thresholds were chosen on these sets, except those marked fresh.

## What separates a trip

| Signal | Trips | Imitating faults | Lost source nearby | Used |
|---|---|---|---|---|
| Mvar that a trip leaves unexplained in the silent zone, as a share of its MW; 2nd to 98th percentile | -0.19 to 0.03 | -0.50 to 0.04 | -0.66 to -0.22 | Yes |
| The same with no meter, so with no known Mvar | -0.71 to 0.10 | -0.96 to -0.09 | | No |
| Error of the size, in stated standard errors; 10th to 90th | -0.8 to 0.8 | -2.8 to 3.3 | -3.5 to -0.1 | Yes |
| Log odds from the change of MW at the third sample; median | 3.2 | -0.9 | | As before |
| The same with the change of Mvar | 5.0 | -1.2 | | Yes |

A machine that runs on keeps its Mvar and adds to them. A fault with an X/R of about 0.15 to 0.3 absorbs just those, so it still passes.
So does a purely resistive one at a unit that gave few Mvar.

## What each change gains

Relief is in ms: the median and p90.

| Change | Set | Before | After |
|---|---|---|---|
| The angles date the end of a jump. The balance finds half of all steps in their second sample | 200 trips, no meters | 198, 237 | 193, 234 |
| A failed station's trip is certain at the first sample if its MW and Mvar match. With the row above | 200 trips, median | 186 | 137 |
| | 40 trips at 400 substations | 184, 194 | 136, 157 |
| | 400 imitating faults that open feeders | 59 | 52 |
| | 60 at 400 substations | 19 | 15, with tighter limits than the final ones |
| | 120 fresh ones | 14 | 10 |
| Over a sixth of the load, it also needs odds of e^0.7 from its zone | 300 faults at the largest unit: shed, collapsed | 53, 17 | 36, 10 |
| | 80 of its trips, median | 135 without this row | 159 |
| Wrong Mvar count against a trip | 150 losses beside a failed station: taken for its trip | 44 | 2 |
| The zone fit uses the change of Mvar | 200 trips, no meters | 193, 234 | 177, 202 |
| | 800 imitating faults | 7 | 7 |
| The zone's threshold follows the odds of the size | The same trips | 177, 202 | 174, 195 |
| | 1,600 faults, replayed from their scores | 8 | 3 |

With [the fix of long faults](bugs/long-resistive-fault.md), and with no meters:

| Set | Opened feeders before | After | Collapsed before | After |
|---|---|---|---|---|
| 800 imitating faults | 7 | 2 | 2 | 0 |
| 400 at the largest unit | 7 | 2 | 5 | 1 |
| 400 of 0.1 to 1 pu, unbalanced ones too | 3 | 3 | 3 | 3 |
| 500 on the small island | 4 | 3 | 1 | 1 |
| 1,000 fresh | 4 | 5 | 0 | 1 |
| 600 fresh on the small island | 8 | 2 | 5 | 0 |
| 60 fresh at 400 substations | 3 | 3 | 0 | 0 |

The faults that are shed are not a subset of the earlier ones. A decision at the first sample cannot see a fault clear, or its machine swing, in the next two.
On the small island, relief went from 226 and 485 ms to 184 and 220.

## Studies

These are whole studies on fresh seeds, in ms. Each ran once, because virtual time repeats. The later build also has other changes of the same day, such as [the earlier release of frames](frame-release.md), which gains a few ms.

| Studies | Before | After |
|---|---|---|
| 20 trips of `links` from seed 930000000, with the unit's station among the failed ones: least, median, most | 229, 243, 268 | 191, 218, 290 |
| 5 such trips at 400 substations, from seed 931000000 | Not run | 193 to 202 |
| Seeds 952000005 and 952000032 of `links` at 2,000 substations, before the earlier release of frames | 259 to 270 | 211 and 228 |
| 30 trips of `relief` with basic wiring, from seed 944000000: median, p90, most | 192, 224, 390 | 177, 192, 207 |
| 30 of `imitations` with basic wiring, from seed 945000000: broken, and the median of its 12 trips | 0, 185 | 0, 165 |
| 30 of `short_circuits`, likewise: broken, and false openings | 8, 3 | 8, 3 |

On the built-in grid many of those 20 trips exceed a sixth of the load. They wait for their zone, so the slowest is slower than before. Without that wait all 20 took 191 to 218 ms.

## Failures and wrong guesses

- **The first version shed every failed station's trip at its first sample.** At the largest unit, which gives few Mvar, that collapsed 31 of 300 faults in place of 17.
- **Accepting such a trip at its third sample on any positive odds from its zone** took the slowest of the 20 studies from 290 to 255 ms. It also shed 51 of those 300 faults and collapsed 17, in place of 36 and 10, so it was dropped.
- **Limiting the odds of several trips as those of one** delayed three trips in 60 ms by two samples, and frequency then passed 51 Hz. One fault imitates only one trip.
- **A threshold of e^3 for every well-sized trip** collapsed 8 of 400 faults at the largest unit in place of 5. Such trips now need e^4.5.
- **Dating the jump exactly was expected to gain 10 ms with no meters, and gained 5.** The first change of a machine's MW after its jump is small, so the evidence follows time, and not the count of samples.
- **Dating every step at a station** also released losses with no unit there a sample sooner, and 3 of 150 more were over-shed. It now needs the flow of a trip.
- **Correcting the Mvar for the silent zone's inner lines and loads** left their scatter as it was, 5% of the output. It is the error of R/X, so a fixed mean is used.
- **Student's distribution for those Mvar** was too mild: a loss at 7 standard errors still passed for a trip.

## What stands in the way

- **A failed station's trip needs one whole sample after its jump,** which ends 35 to 55 ms after the onset. A meter's status needs 0 to 20. The sample before holds 50 to 98% of the jump, and only the exact shape of the filter would tell how much.
- **With no meters, 145 ms needs the first sample.** There the unit's Mvar are unknown, and one imitating fault in five has a size as good as nine trips in ten.
  At the second sample a machine's MW have moved by about 1 MW, against 0.3 of noise. A rule that confirms 60% of trips there shed 41 of 1,600 faults, in place of 3.
- **With no meters and several units at a bus,** as on the generated grids, most trips still wait for primary protection: 271 ms at 400 substations, from 286.
