# With no network, a large loss in a line fault passed 48.8 Hz

**Found by** a developer, with the new profile `cut_off`. A throw-away harness ran the plant with one decision for each bus.
It broke a promise in 67 of 131 losses in a fault with no network, 48 of them under 48.8 Hz.

**Cause.** The fault hides the signature, and the fit of the whole trace waited for its deadline. Until then only the
emergency rule acted, from 49.19 Hz, with 70% of one bus's RoCoF. The fit could have named the unit 0.4 s after the trip.

**Fix.** A fall that has passed the fleet's hold and threatens the minimum is fitted at once, for the usual share. If it
goes on, a second fit gives the whole amount. The harness then broke 26, and 2 passed 48.8 Hz. Cheap cut-off relays also
open before the fleet must replace them.

**Failed attempts.** The first fit at 49.45 Hz opened leading buses before the fleet. The second at 49.15 Hz left 17 under
48.8 Hz, so it is that late only after an opening in the substation.

**Cost.** A leading bus can open up to 0.1 s before a working fleet. With a random tenth cut off, the expected number of
inversions in 92 trips in a fault rose from 3 to 9.

**Tests.** Scenario `blackout-large-trip-in-fault`; `CutOffRelay.FleetWithNoNetworkCompletesAShedAfterALineFault`, which now
holds all six units to 10%.
