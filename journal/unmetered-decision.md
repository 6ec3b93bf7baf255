# The measured decision with no unit meters

With `unit_meters = false`, every unit is a playback model. See [the design](measured-decision.md).

## What changed

| Cause | Change |
|---|---|
| A trip was tested for six samples, with all candidates or none | Each subset of up to three candidates is tested, every 100 ms for 1.2 s |
| A loss in a trip's swing was absorbed by the model's errors | A remainder that contradicts its prior by 4 sigma may be any size |
| Close trips waited | Trips at two stations are certain at once. A trip needs the rotors' pickup |
| Load that returned beside a unit passed for its trip | An earlier drop at that bus excludes the unit |
| A trip's size omitted its governor | The modelled response since the scan is added |
| Units that tripped at a clearing hid it for 500 ms | A sudden rise of 30% of the dip is a clearing; it was 50% |
| Resistive faults and shallow sags upset the playback unnoticed, and collapsed the grid | A deep dip that no source explains, or a step that is reversed within 500 ms, is a fault |
| A fault's size froze before that of its clearing | Close steps become final together |
| Wide lower bounds never tightened | After 4 s the bound is 1 sigma, not 2.5 |

## Results

Broken scenarios in the rig, on seeds from 90000, which were not used for tuning. The changes were not measured singly.

| Profile | No meters, before | After | Meters, before | After |
|---|---|---|---|---|
| `protection`, 299 | 20 | 8 | 0 | 0 |
| `imitations`, 150 | 6 | 7 | 0 | 0 |
| `events_faults`, 149 | 9 | 3 | 2 | 2 |
| `short_circuits`, 159 | 18 | 6 | 3 | 3 |
| Of those, collapses | 7 | 2 | 1 | 0 |
| Of those, false openings | 6 | 6 | 1 | 1 |

On seeds from 70000 the total was 55, then 30 without the rule for reversed steps, and 24 with it. Unit relief is unchanged,
235 to 247 ms at the median. A study of 80 `protection` seeds from 80000, before that rule, had three over-sheds and one cut-off
relay that did not act. One over-shed, seed 80007, was a harmful collapse, which has not been traced.

## Failures, and what to try next

- Accepting half the usual flow for a candidate after a fault was tried and dropped. New over-sheds came with it, but it was not
  shown to be their cause.
- A loss inside a shallow sag is released at their combined size (`imitations` 70112 collapses). A source loss at a power station
  in a sag passes for the trip (70015). Both need a location that holds after a fault, such as a restart of the playback.
- A forced oscillation with a sag still opens feeders (`imitations` 70060).
- Ramps of small losses recover late, and a unit that started after the last telemetry is sized as an unknown source.
- The relays' votes are unused. The cost of the repeated tests has not been measured on a large grid.
