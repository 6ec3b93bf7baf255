# Fixed stages add to an adaptive shed

This stays open. **Found by** the known failure `stuck-relays-crash`: 277 MW of 470 are lost, most of it inside a line fault, and frequency spans 48.04 to 51.99 Hz.

**Cause.** Frequency falls at 3.5 Hz/s, and passes 48.8 Hz 0.35 s after the trips, and 0.2 s after the fault has cleared. No stage may open above that, so
no design of stages can keep the minimum. The over-frequency is theirs: their advance follows a RoCoF that is up to 240 ms old, so they add 98 MW
while the fleet's rounds take effect.

**Attempt.** A round or a step of the relay's own removed the advance, which returned over 0.5 s, as it does after blocked samples. It ran on 40 studies
with two or three large losses, most in a fault, and 46 failed relays. Stages opened in 26.

| Of those 26 | Before | With the attempt |
|---|---|---|
| Collapses | 4 | 3 |
| Under 48.0 Hz | 11 | 18 |
| Over 51.0 Hz | 8 | 6 |

It prevented two collapses, and caused one with no network. Stages often replace what a round has undersized, and a relay cannot tell that from a round
that suffices until the RoCoF has changed. Lower nadirs are no fair price for one collapse in 40, so it was dropped.

**Test.** Known failure `stuck-relays-crash`.
