# Finding trips with no unit meters

With `unit_meters = false`, or a meter that has failed, a unit is a playback model. See [the design](measured-decision.md).
Code: `deficit_inference`, `trip_score`, `zone_fit` and `flow_fit` in `src/concentrator/estimation`.

## The problem

The first version tested a trip against the grid's power balance alone. That waited six samples, so unit relief was 242 ms at
the median against 142 ms for the older decision. It still shed for 236 of 1,000 resistive faults at power stations, and it broke
3% of `protection`. The balance holds the errors of every other machine, so it says little about one.

## The design

1. **Candidates** are the units whose zone exports less than their models say, and after a fault those at the faulted zone.
2. Each set of them gets one **score**: the balance, the size of the flows at every bus (`flow_fit`), how each candidate's zone
   moves (`zone_fit`), and prior odds. The search adds, removes or exchanges one unit at a time.
3. **The zone fit** is what tells a trip from a fault. The bus of a tripped unit is passive, and a running machine answers every
   movement of its bus. It regresses the change of export from sample to sample on the errors of the lines, so no reactance has
   to be known. Dividing by the square of the voltage makes a fault's power constant.
4. A trip is **certain** once the zone fit gives odds of e^3. Where other machines or missing readings hide the unit, its size
   suffices after 150 ms, when primary protection has cleared 4 faults in 5. After a fault it needs both, and 120 ms.
5. The balance corrects a trip's **output** by the share that telemetry's error has in the step. That matters for a unit that ramps.

## How early a trip can be shed

At the first sample after the jump, a resistive fault of the right size is the same as a trip in MW and in Mvar. The three faults
that were known failures gave 0.12 to 0.17 of the rating in Mvar, and true trips 0.04 to 0.19. Only later samples differ:

| Samples after the jump | Log odds of 154 large trips: 10th, 50th percentile | Of 74 faults of their size: 50th, 90th |
|---|---|---|
| 2 | 0.5, 1.6 | 0.0, 1.6 |
| 3 | 2.4, 4.0 | -1.0, 1.5 |
| 6 | 5.8, 8.9 | -9.6, -0.2 |

Shedding at the first sample, as the older decision did, gives 150 ms in place of 185. It also sheds for 114 of 1,000 station faults
in place of 10, and collapses the grid in 16 in place of 4. We chose to wait. A partial early shed would be as false, and no faster
to relief.

## What each part gains by itself

Counts are broken scenarios in `tests/concentrator/decision/fleet_rig.hpp`, with one part removed at a time. *Station faults* are
short circuits of 0.1 to 1 pu at a unit's bus with no loss, half of them with X/R up to 0.3. *Clearings* are faults at a station whose
unit trips within 40 ms of the clearing. Relief is the median in ms.

| Variant | Station faults, 1,000 | Clearings, 200 | Their relief | `relief` unit relief |
|---|---|---|---|---|
| All parts | 10 | 1 | 246 | 185 |
| No zone fit | 24 | 10 | 980 | 284 |
| No flow fit | 16 | 1 | 246 | 185 |
| Certain at the first sample | 114 | 4 | 246 | 150 |

These were measured as they were added:

| Change | Before | After |
|---|---|---|
| The zone's noise is measured from third differences. The jump detector's estimate stays high for seconds after an event | `relief_second` p90 499 ms | 191 ms |
| A trip is certain by its size after 150 ms | 644 ms on generated grids, which have several units at a bus | 284 ms; the older decision had about 300 |
| A remainder at the tripped station is a wrong size, and not a second loss | 8 of 1,200 station faults | 4 |
| After a fault, clear zone odds outweigh unexplained flows elsewhere | Clearings p90 534 ms | 309 ms |
| A step that no source explains merges with the next, even if a trip keeps that from reversing it | 13 of 400 clearings | 9 |
| A trip of over a sixth of the load needs odds that keep growing | 7 collapses in 313 faults at the largest station | 2, for 5 ms at p90 |
| A biased or drifting sensor is one more explanation in the zone fit | The true trip was refuted, and 253 MW released for 170 | 170 MW |
| A step one sample after a doubtful trip joins it | The third of three trips in 30 ms was split over two steps, and not named | Named; no change in the sets above |
| A unit that telemetry shows late starts at its output | Its model ramped, and 12 to 17 MW opened | No step |
| A meter's claim is tested against its own fall | An open status with unchanged MW shed the unit | Rejected |

## Results

Seeds from 70000, 150 for each profile, not used for tuning. The classification of faults and the planner changed in the same
period, so the gains are not those of this design alone.

| Rig, no meters | Broken before | After | Unit relief p50 and p90 before | After |
|---|---|---|---|---|
| `relief` | 0 | 0 | 242, 253 | 186, 209 |
| `relief_second` | 0 | 0 | 233, 251 | 182, 207 |
| `protection` | 4 | 1 | 248, 1,272 | 247, 1,942 |
| `events_faults` | 6 | 1 | 249, 774 | 204, 530 |
| `imitations` | 7 | 1 | 232, 455 | 189, 288 |
| `short_circuits`, the 102 with a network | | 2 | | 239, 1,225 |
| Station faults, 1,000 new ones | 236 | 7 | | |
| Clearings, 200 new ones | 24 | 6 | 408, 1,714 | 249, 398 |

The slow `protection` trips that were traced were released within 100 ms, and then waited for silent relays, which never open in the
rig. Four of the clearings and one `events_faults` scenario collapse. With meters, 1 of 900 scenarios with a faulty meter broke.

In seven timed scenarios, a sample cost at most 3 ms of CPU on the built-in grid, and 14 ms on one of 400 substations. Ten units that trip
together at 60 substations cost 19 ms. Each set of trips solves the power flow again for every sample of the fit, so 2,000
substations will need that cached.

## Wrong guesses and failures

- **A wide variance is not neutral.** A running model with a large stated error loses to "tripped" at every quiet sample, and over a
  second that named false trips with a remainder that cancelled them. The zone fit now tries a smaller error too, and a trip that
  leaves a quarter of itself as a surplus is excluded. Dropping or scaling the balance's term for variance gained nothing.
- **Exempting explained trips from the test of the voltage dip** let unbalanced faults at the largest station through. The exemption
  now needs small Mvar too.
- **Forbidding every surplus beside a trip** lost the trip when load dropped elsewhere within 20 ms.
- **Resetting the angle that a bolted fault loses**, which was 0.4 rad wrong in one trace, gave 10 broken clearings in place of 9.
- **Requiring a present fall of frequency before a doubtful trip is released** removed 2 of 15 false sheds and added a collapse.
- **Refuting a trip by any later scan** removed a true one that came at the end of a sag. The scan must follow the whole step.

## What remains

- About 1 in 100 resistive faults at a station still passes for its trip (`fault-imitates-largest-trip`). The change of Mvar from
  sample to sample is unused, and may separate more.
- At a generator bus with no relay the rate was 13 in 400.
- A bolted fault of over 200 ms at a large station, with a trip, can collapse the grid. Three of those four do with meters too.
- Units of about one size at one bus are confused until telemetry arrives, and the stated error of the output omits that.
- A small loss in the swing of a large trip can stay within the models' errors (`imitations` 70076).

## A small trip at a clearing waits for frequency

For 250 ms after a clearing, a trip needed no fall of frequency, since none could have been measured. After three sags, that shed 19 MW for a
unit that was running. The exemption now applies only to an output whose loss would be urgent. In 172 fresh rig scenarios of `short_circuits` and
`events_faults` with no meters, the same 5 broke and no relief quantile moved. Its gain was seen only in the `quiet` seed that showed it.
