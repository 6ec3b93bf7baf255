# A swinging area was excluded as wrong sensors

**Found by** the `protection` sweep (seed 160010104): 155 MW with no unit at S02 shed 132%.

**Cause.** The grid swung with no jump before the loss. `BusComparison` excluded the four or five buses around the two largest stations,
which differed from the median by 0.1 Hz. They merged into one zone, in which the loss was named as the trip of G01 and then again of G02.

**Fix.** A bus is not excluded for that difference while three others lie part of the way to it. That scenario now sheds 109%.
Test: `BusComparison.KeepsAnAreaThatSwingsWithNoJump`.

In a harness with the plant, one tracker and ideal relays, 157 of 320 losses from 135 MW near those stations break a promise instead of 164, and
none newly. Most of those grids are unstable with no event: 125 collapse instead of 124. The same exception for the test of a drifting angle changed nothing.

**Open.** The loss passes for the trip of G02 until telemetry, so cut-off relays open ahead of the fleet (`loss-at-power-station-breaks-order`).
In `loss-on-unstable-grid` (`protection` 260030231) the swing hides the jump, so only the frequency rules act. A relay that decides alone sizes 83 MW at 190, and opens 0.12 s before their round.
