# Cut-off relays took a shed for returning generation

**Found by** the `blackout` and `cut_off` sweeps, and by another developer. With the 46 cheapest relays cut off, or all, about 1 plain loss in 60 left a
relay closed within the first 60%. There was no line fault.

**Causes.** These buses have no usable signature, so the fit of the whole trace decides.

- A simulated shed opens the cheap feeders of the relay's own bus, and they had not opened. A return, which needs no such feeders, fitted
  up to e^15 times better, and outweighed its odds of 0.005 with no visible fault.
- A trip and the fleet's first openings made a dip of 0.008 pu. That counted as a fault, and gave a return odds of 6.

**Fix.** With no visible fault, a second step by the time of the first openings is a shed, and a later return has a tenth of its odds.
The odds of a return in a fault fall with the fourth power of a dip under 0.014 pu.

**Cost.** In a harness with 124 momentary cessations, 433 of 2,397 cut-off relays opened before. The three changes add 7, 5 and 3, and one
more scenario has an opening. Removing the return with no visible fault altogether added 32, so it stays.

Together with [the wait for a completion](top-up-repeats-completion.md), 9 of 180 fresh studies with cut-off relays broke, against 8. None of them left a relay
closed, before or after, so they show no gain. The two new failures shed 90.0 and 111.3%.

**What remains.** A shed that is spread over a second can still pass for a return: `cut-off-relay-takes-shed-for-return`. On real processes,
`cheapest-cut-off-relays-act-by-deadline` held in five runs of six.

**Tests.** Scenarios `cut-off-relay-sees-shed-without-fault` and `cheapest-cut-off-relays-act-by-deadline`, which was a known failure. So was
`trip-in-fault-leaves-relay-closed`, which other changes had already cured at most instants.
