# The voltage rises to 1.6 pu after a large shed (open)

**Found by** a sweep (`events_faults`, seed 260020060). With two large units stopped at night, a 163 MW loss with no unit collapses the grid, also with no failed node.

**Cause.** The shed raises the voltage to 1.6 pu within 0.6 s, and the load rises with it. Frequency falls to 47.6 Hz, and the fixed stages then shed too much.
In that seed the oracle also collapses with 93% and 100% of the loss. With 107% it survives at 47.63 Hz, 0.13 Hz above the units' protection.

**Tried.** Blocking relays above 1.2 pu, so that stages do not add to the overvoltage. The grid then collapsed by under-frequency instead.

**Test.** Known failure `overvoltage-after-large-loss`.
