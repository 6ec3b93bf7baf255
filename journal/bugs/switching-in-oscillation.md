# Load switching in a forced oscillation opened feeders

**Found by** the `quiet` sweep (seed 1218). 5 MW of switching was sized at 37 MW, because the oscillation was in the baseline of both
the balance and the fall. A loss that is no certain trip now stays held if, after 1.5 s, the median frequency has not fallen by a third
of what its size implies. Test: scenario `switching-in-oscillation-opens-nothing`.

Afterwards nothing opened in 260 further `quiet` seeds, in a harness with one tracker. That does not exclude the earlier rate of 3 in 1,536.
A steady oscillation [is now subtracted](loss-in-forced-oscillation.md).
