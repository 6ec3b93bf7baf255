# A swinging area is excluded as wrong sensors (open)

**Found by** the `protection` sweep (seed 160010104): 155 MW with no unit at S02 shed 123 to 132%.

**Cause.** The grid swung with no jump before the loss. `BusComparison` excluded the four or five buses around the two largest stations,
which differed from the median by 0.1 Hz. They merged into one zone, in which the loss was named as the trip of G01 and then again of G02.

**Tried, and undone.** Keeping a bus while three others lie part of the way to it. That scenario then shed 109%, and still broke the order. In a harness with the
plant, one tracker and ideal relays, 157 of 320 losses from 135 MW near those stations broke instead of 164. Most of those grids are unstable with no event.
An independent model tester then let the sensors of four substations drift at different rates, and a plain trip shed 150% on real processes.
The scenario `four-substations-drift` guards against that.

**Tests.** Known failure `loss-at-power-station-is-oversized`. In `loss-on-unstable-grid` (`protection` 260030231) the swing hides the jump, so only the
frequency rules act. A relay that decides alone sizes 83 MW at 190, and opens 0.12 s before their round.
