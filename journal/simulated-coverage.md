# Coverage by simulation

**Problem.** Coverage came from one equivalent machine. It has no network, so it said "yes" for G02 with L02 out, where 2 of 5 studies black out.
It also ignored over-frequency, stations and splits.

## Options

| Option | Result |
|---|---|
| One equivalent machine | Microseconds. Kept only as a screen that can say "no" at once, and as the nadir of a settings preview. It never says "yes" |
| Whole studies with relays | 3 to 6 core-seconds for one draw, and the coordinator would link the plant. Not built |
| The training code's AC system, 16 draws in the lanes of one vector, an ideal cut at 250 ms | 7 ms for a contingency of the built-in grid, and 14 ms with the probe below. Chosen |

## What failed

- **Counting every draw** said "no" for 20 of 35 unit trips of the intact grid. One draw of the 16 swings apart with no event at all, which a running grid
  refutes. Each draw now first takes a load step of 1%, and is left out if its swing grows. Then all 35 are covered.
- **A probe that only excluded growing swings** still said "no" for 122 of 452 contingencies of 30 random intact dispatches, always for one barely damped draw.
  A floor of 0.1 Hz on the final swing gave 25, a probe at the largest unit 16, and requiring the probe's swing to decay by 10% in 2 s none.
- **Answering "unknown" when most draws fail that probe** hid the very case that began this work: with L02 out, most do. They all count then.

## Staleness

A single validity for the whole list would never be reached on a large grid, where one pass takes longer than the loads hold still. Each contingency has its own,
and a job simulates the few that need it most, the largest unit first. The coordinator's logic only offers jobs, so studies run none and pay nothing.

## Against whole studies

With each of 43 lines removed in turn, coverage says "no" for 22 of the 129 trips of G01 to G03 at peak. One study each, from seed 708500:
0 of 30 random "yes" cases broke a promise, and 4 of 10 "no" cases did, 3 of them by a collapse. A "no" needs only one failed draw of 16, so it is cautious.
