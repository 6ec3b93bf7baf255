# Models and the estimator on a grid of 2,000 substations

## Problem

More than 1,000 buses were refused. Training took 0.9, 14.7 and 49.5 core-seconds at 40, 400 and 1,000 buses, and gave each bus 290 KB, which is 24 s of a
256 kbit/s link's spare capacity. A concentrator's timer took 16 to 19 ms for the median sample at 2,000 substations, and 65 to 85 ms at the 99th percentile.

All times are core-seconds of a shared AMD EPYC at a load average of 50 to 130. One binary varied by up to twofold, so small differences mean nothing.
Grids are from `generate_island.py` with the seeds 706000100, 706000400, 7060001000 and 7060002000.

## Training

| Option | Result |
|---|---|
| Simulate the whole grid, and fit only 128 groups of buses | Not built. The steps alone would take 25 s at 2,000 buses |
| Send a small network to each host, and train there | Not built. Each host would spend a core-second just after a trip |
| Short-circuit the strongest lines until few buses remain | Not built. It makes the network stiffer, and so biases every swing |
| A Ward equivalent of 64 buses, and 128 groups | Kept: 2.0 to 2.9 s at 400 to 2,000 buses |

The equivalent keeps the buses of the 16 largest units, and then each bus that most reduces the angles that all load and generation drive against the kept ones.
That is a pivoted Cholesky factorization of the impedance matrix, which also gives the interpolation weights and the distances for the groups. The exact reduction is
dense, so lines are dropped by their leverage and the rest are refitted to the Thevenin reactances. Each trial measures a random bus of its group, so the factors cover the group.

The table compares means with those of the whole grid's training, in standard deviations of the response (rms, at 400 / 1,000 buses).

| Event | Frequency | Voltage | Frequency of the shed | Voltage of the shed |
|---|---|---|---|---|
| Unit trip | 0.22 / 0.13 | 0.32 / 0.27 | 0.28 / 0.20 | 0.42 / 0.38 |
| Other loss | 0.57 / 0.59 | 1.57 / 1.32 | 0.27 / 0.27 | 0.48 / 0.46 |
| Short circuit | 0.47 / 0.62 | 0.30 / 0.41 | 0.47 / 0.63 | 0.30 / 0.42 |

The second row is no pure comparison: the simulated sizes grew from 60 MW to 7.5% of the load in the same change. A short circuit moves frequency 1.7 to 3.7 times too much, since it is at a strong
bus of the equivalent. The surplus after a shed is 30% too small, because the eliminated lines have no losses.

On the built-in grid, simulation was only 30% of a build. Writing the traces in vectors, a matrix product for the native instruction set, and drawing the plant once for all sources
took a build from about 0.9 to 0.6 s. They were measured only together. Means moved by at most 0.01 standard deviations. g++ 12 again filled a register lane by lane from `x - 0`, which cost the whole gain until the profile showed it.
Compression then adds about 0.1 s.

## Compression

| Encoding of 69 responses | KB |
|---|---|
| Plain | 279 |
| Each row as its difference from an extrapolation, and deflate; the earlier rounding | 101 |
| The same with 3 and 4 bits of mantissa for scales and residuals | 78 |
| The same with 1 and 3 bits, and loadings up to 90 | 70 |
| Polynomials over time, estimated in Python | About 49. Not built: 1 row in 1,000 erred by 2 to 4 residuals |

I expected the coarse roundings to change nothing, since they add under a fifth of a residual. But a relay's evidence moves by 0.5 with any change of the rounding, even from 127 to 125 levels.
Two tests and two scenario files are closer than that to a threshold, and the coarse roundings each failed some of them. So a grid that is not reduced keeps the earlier rounding, and only an equivalent, whose errors are larger anyway, has the coarsest.

Decoding takes 2 ms, against 0.2 ms for a plain model. A host's cache therefore holds the plain encoding under its own hash.

## Units beyond a table's header

A header lists 64 units. A concentrator took the others from the newest model as if that were fresh telemetry, so a unit that moved by 4% of its rating would have had its meter rejected. A relay counted all their output
as unmetered generation. I found this through the closed-loop test rig, whose model has them offline: all 12 losses with no unit at 400 substations failed there. The leader now sends every unit's level in one datagram, and all 12 hold.

## The concentrator

| Cost | Share of the closed loop at 2,000 before | Change |
|---|---|---|
| Each feeder's rank, read from its slice at every sample | 17% | Kept in the ledger |
| Sorting 20,000 entries | 4% | A counting sort |
| Two sparse solves and two sums of losses for each equation | 20% | One complex solve and one sum |
| Merging zones by replacing labels; minimum-degree ordering by search | Quadratic | Disjoint sets; an ordered set |
| The fit of a silent zone, quadratic in its lines, for each set of trips | Up to 116 ms at 400 | 24 combinations of the lines' errors, and one fit for each state of the zone's units |

The first four together took the median sample from 16 to 8 ms, of which about half is merging the readings.

## Zones that span the grid

ACTIVSg500 has no relay at 300 of its buses, so the whole grid is one zone, and ACTIVSg2000 has one of 1,106 buses. A lost source was put at the bus that names the zone. Its line losses were then wrong, and 112% and 137% were shed
in two runs on ACTIVSg2000. In a zone of over 40 buses it is now put where the phase jumps most: 101% and 104%. One of two losses on ACTIVSg500 that had waited 620 ms then took 135 ms. Smaller zones keep their bus, so the built-in grid is unchanged.
Eliminating buses with no injection from the network, in place of merging them, would be the better design.

## What remains

- With a tenth of the substations silent, a loss with no unit is relieved after 1.24 s in about a third of the runs. Its standard error of 4%, times 2.5, leaves no tolerance for the reserved load.
- With no network, the 400-substation grid shed 1 and 32 MW five seconds after two short circuits at power stations, and nothing with `standalone_loss_mw` at 200. A lattice of the same load does not show it, so it has no test.
- Relays with no network sized four trips of 107 to 596 MW there within 1%, in 0.39 s.
