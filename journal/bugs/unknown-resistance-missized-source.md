# A source at a weak bus was sized up to 17% wrong, or held for 170 ms

**Found by** a harness with the plant, one concentrator and ideal relays, on `links` scenarios at 2,000 substations. [The source's bus](source-placed-at-silent-bus.md) and
[the meters' noise](meter-noise-raised-line-losses.md) had been fixed. Of 42 losses on a stable grid, four were still shed by 112 to 117%, and eight more took over 350 ms.

## Causes

The promise is for the source's output, and the balance measures that less the line losses that it caused. The generator puts up to 3 GW at any bus, where those reach a quarter of the source.

| Cause | Fix |
|---|---|
| The plant's R/X is between 0.05 and 0.25, and the balance assumed 0.15 | The jump measures it (`measure_line_resistance`) |
| The capacitors that carried the source stay on, and raise its bus to 1.4 to 2.5 pu. The losses of their Mvar were in no flow, so the fall of the losses seemed up to 17% of the source larger | A difference of voltage above 1.2 pu counts as a flow of Mvar |
| The AC flows at the bus were computed from angles that lacked the source. They showed 1.6 to 2.4 times the step, which then counted as unlocated and waited eight samples | They are read again with the source in place. The test for a sag also uses the right bus now |

## Measuring the resistance

At a bus with no injection, Kirchhoff's law holds for any common R/X. So only buses with known MW and Mvar can measure it: those of metered units.
The source's own bus gives a precise answer if the source had no Mvar. That is true of the plant and not of real inverters, so it is left out.

These are errors of the resistance in units of the nameplate reactance, as mean ± standard deviation, from one sample after the jump. Assuming 0.15 is wrong by ± 0.06.

| Fit | 1,000 substations | Built-in grid | A lattice of 144 |
|---|---|---|---|
| Each unit's bus by itself | -0.047 ± 0.060 | 0.027 ± 0.049 | |
| The same, with each power scaled to the earlier voltage, so that unmeasured capacitors and flows cancel | 0.001 ± 0.034 | 0.003 ± 0.036 | 0.03 ± 0.17 |
| Generalized least squares over all buses, with no term for the loads' Mvar | -0.005 ± 0.036 | 0.022 ± 0.029 | -0.014 ± 0.024 |
| With three free terms for them | 0.001 ± 0.018 | 0.000 ± 0.027 | 0.18 ± 0.08 |
| With priors on those terms (chosen) | 0.001 ± 0.018 | 0.000 ± 0.025 | 0.014 ± 0.036 |

I first blamed the bias of the first row on the units' transformers, but meters are at the bus. The free terms looked finished on three grids. Only the lattice, whose units are spread like its load, showed that they can
absorb the phasors' noise. A first version of the overvoltage term also broke the balance of islands, which passes an infinite voltage to omit a line; a study caught that.

The overvoltage term is divided by the squared voltage, like the other flows. The exact formula was worse, at 3.9% of the source against 0.6% at 1,000 substations, probably because the flows before the loss are underestimated too.

## Cost

The fit is two sparse factorizations. It runs twice, and only for a step whose line losses change by over 2.5% of its size.

## Open

- With no meters the resistance stays unknown.
- A loss that leaves its bus above about 2.3 pu can still be sized 13% high.
- At 2,000 substations, about a third of the drawn sources have no stable operating point. Their bus falls to 0.6 pu or slips poles seconds before the loss, with nothing shed.

**Tests.** `SourceLoss.IsSizedThoughTheLinesHaveNearlyTwiceTheAssumedResistance` (87% before), `LineNetwork.OvervoltageDrivesLossesThatNoMeterShows` and
`SourceLoss.IsLocatedAtOnceThoughItHadLoadedItsLinesHeavily` (255 ms before).
