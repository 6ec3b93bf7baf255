# A lost source was placed at a silent neighbour, and sized up to 38% too high

**Found by** the run at 2,000 substations, where all three losses with no unit shed a wrong amount.

**Cause.** A silent bus joins its neighbours into one zone. The balance computes the line losses that the source had caused, and placed it at the zone's first bus, which is always a silent one.
A comment claimed that losses "hardly depend on where in a few adjacent buses a source is". For 3 GW they differ by up to 55% of the source between a backbone bus and its neighbour.

**Fix.** `find_source_bus` reduces the zone to its measured buses, and chooses the bus whose source best fits their flows.

These rules were compared on recorded samples. The figure is the error of the line losses that the chosen bus causes, as a percentage of the source: RMS and worst.

| Rule | 27 losses at 2,000 substations | 15 at 1,000 | 38 on the built-in grid |
|---|---|---|---|
| The zone's first bus, as before | 14.3, 55 | 4.2, 13 | 1.8, 7 |
| The largest jump of phase, which is never at a silent bus | 3.9, 16 | 2.2, 7 | 1.1, 4 |
| Best fit of the AC flows | 3.2, 9 | 0 | 0 |
| Best fit of the DC flows | 2.4, 8 | 1.7, 7 | 0 |
| The same, and a bus that missed only its jump may keep a part of the flow (chosen) | 0 | 0 | 0 |

The AC flows are worse because they depend on the angles before the loss, which lack the unknown source. A jump of over 0.3 rad in one sample is discarded as a sensor's error, so the source's own bus often misses it.

**Limit.** A silent bus behind a single measured one cannot be told from it. The measured one is chosen.

**Cost.** One or two sparse factorizations of the zone for each of the six samples that locate a step.

**Tests.** `SourceLoss.IsSizedBesideASilentSubstationWithWeakLines` (113.6% before), `SourceLoss.IsSizedAtASilentSubstationWithWeakLines` and the scenario `loss-beside-silent-substation`.
