# Relief time at 10,000 relays

## Problem

On commit `3560f8a`, with two of twenty relay machines lost at each trip, 7 of 20 trips took 283 to
334 ms. We had guessed that in those the lost machines held much of the cut.

The records say otherwise. The lost relays held 8 to 13% of the cut in the slow trips, and 7 to 14%
in the fast ones. Six of the seven were the six losses with no unit. Their first cut is only 75 to
86% of the loss, and the top-up began 180 ms after the first sample.

Size was not the cause either. The same 20 losses in virtual time at 460 relays, with four whole
substations crashed and a 5 ms delay, gave 10 trips of 256 to 293 ms. With leases in the fleet
protocol (`e425bc0`) the same 10 took 209 to 247 ms. What size added was queueing:
see [gateway.md](gateway.md).
