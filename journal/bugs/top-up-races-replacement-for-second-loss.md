# Cut-off relays topped up a second loss while the fleet replaced them

**Found by** the developers, in `protection` seed 941100031 with basic wiring. It shed 277 MW for 250.

**Cause.** 46 relays were cut off, and twelve of them did not size the second loss. Their checks kept the phase of the first, and one fell 1.96 s after the second.
It measured the reserved load as a remainder, and opened 26 MW. The fleet had commanded the replacements 80 ms earlier, which no bus showed yet.
The rule that skips the first check applied only to a loss that the relay had sized.

**Fix.** A relay in `following` skips a check from 1.72 to 2.5 s after the newest disturbance of its bus. The scenario sheds 106.6%.

Two wider rules were considered and not measured. To skip after any opening in the substation covers only seven of the twelve. To skip for the whole 2.5 s also delays top-ups that
the reservation allows for.

**Cost.** If the servers have failed between the losses, such a top-up comes 2.1 s later. The emergency rule is unchanged.

**Test.** Scenario `cut-off-top-up-follows-second-loss`.
