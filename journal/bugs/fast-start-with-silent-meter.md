# The trip of a starting unit whose meter had been silent was shed twice

- **Found by** an independent tester of the trip path, on real processes.
- **Symptom:** On the small island, a unit ramps to 12 MW in 2 s while its meter is silent, and trips as the meter returns. 24 MW opened, and the grid collapsed.
- **Wrong guess:** That the trip was counted both as a trip and as a step, after `align_model`. The trace shows two trips of one unit.
- **Causes:** The first gave the tester's case. A family of 100 such starts, with random units, ramps, silences and trip times, showed the others.

  | Cause | Fix | Broken of 100, after each |
  |---|---|---|
  | | The previous build | 33 |
  | The first scan that showed the unit added it to a step's candidates again, so the search tripped it twice | A unit is a candidate once | 33 |
  | Until that scan, the output of a unit with no reading was its model's, with no error | It is as uncertain as after that scan | 30 |
  | A returning meter was rejected for the model's lag, or while the model was half way to it. The trip was then shed as a step, with the model's response added | Any part of the lag is accepted. A starting unit that had no reading may have any output up to `max_mw` | |
  | Other units ramp down meanwhile. Their meters were rejected when a lag matched a step | A false jump must also differ from the lag before the step | |
  | A trip that the returning meter reported was dated at the first step of the silence, which was the unit's own ramp | Gradual steps and surpluses are skipped, and the trip's step corrects its output | 7 |

- **Result** on 120 fresh variants with meters: 37 broken and 5 collapses before, and 10 and none after. Median relief fell from 617 to 105 ms.
  Nine of the ten recover late, and one is over-shed.
- **Cost:** For 6 s after a start, a meter that returns with a high reading is believed until telemetry contradicts it.
- **Tests:** The scenarios `fast-start-with-silent-meter-is-shed-twice`, `meter-returns-to-lagging-model` and `starting-unit-trips-while-meter-is-silent`.
