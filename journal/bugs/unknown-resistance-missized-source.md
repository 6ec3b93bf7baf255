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

## Result

These are fresh `links` seeds from 961000000 in the same harness, with full wiring. "Before" is `9ae34152`. "After" has these three fixes, the two earlier ones and other changes of that day, such as an earlier end of a step's jump.
The harness has no links, which add about 65 ms in a study, and its cut-off relays never act.

| Substations | Losses | Promise broken | Broken, or relieved after 350 ms | Shed, mean ± standard deviation | Median relief, ms |
|---|---|---|---|---|---|
| 400 | 20 | 0 to 0 | 0 to 0 | 101.3% ± 3.3 to 99.9% ± 2.2 | 144 to 142 |
| 1,000 | 23 | 8 to 1 | 10 to 1 | 108.4% ± 7.2 to 101.5% ± 3.5 | 150 to 143 |
| 2,000 | 29 | 15 to 2 | 20 to 3 | 111.8% ± 11.4 to 101.5% ± 4.8 | 194 to 147 |

The table omits 16 of 45 losses at 2,000 substations, and 3 of 26 at 1,000. In ten at 2,000 the grid collapses, and so it does under the sweep's oracle; seven are total blackouts.
The one collapse at 1,000 was not given to the oracle. In the other eight, the source's bus is already 10% off its voltage, or the machines swing apart, before the loss.
In two such cases of earlier seeds that I traced, the bus had fallen to 0.6 pu by itself, which adds hundreds of MW of line losses.

## Cost

The fit is two sparse factorizations, whose time I did not measure apart. It runs twice, and only for a step whose line losses change by over 2.5% of its size.

## Open

- The three broken promises above are losses that leave their bus at 2.3 to 2.7 pu. The line losses then rise at the loss, so the step exceeds the bound of the unmetered supply or looks like a fault.
  It is held for 0.5 s and shed by 110 to 121%. The oracle holds the two at 2,000 substations. No small grid that I built reaches such a voltage from a stable state.
- A size that is 6% low leaves less than 90% open until silent load is replaced. That took one loss, which was also held for 0.5 s, to 7.7 s.
- Of two studies at 1,000 substations, one shed 94% and took 1.1 s. The harness takes 197 ms for that seed, and I did not trace the difference.
- With no meters the resistance stays unknown (`KnownIssueSourceLoss`).

**Tests.** `SourceLoss.IsSizedThoughTheLinesHaveNearlyTwiceTheAssumedResistance` (87% before), `LineNetwork.OvervoltageDrivesLossesThatNoMeterShows` and
`SourceLoss.IsLocatedAtOnceThoughItHadLoadedItsLinesHeavily` (255 ms before).
