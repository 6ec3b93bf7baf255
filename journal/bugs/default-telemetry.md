# A restarting SCADA's default values disabled the shed

**Found by** an independent model tester of the shed on other grids, with real processes. Scans with every unit offline, from 1.5 s before a
trip, delayed the shed to 0.7 s. Frequency passed its minimum in 5 of 5 runs, up to 135% was shed, and the incident listed every unit as lost.

**Cause.** No scan was compared with anything but its sign. The table's inertia became 0, and so did every size.

**Fix.** A scan is refused if its total has halved and, with the unmetered sources of recent scans, is at most half of the load that relays measure. A true loss of that size
is accepted once the load has been shed or has lost its voltage. After 2 minutes without a scan, only one with no generation is refused, so
that a change of unmetered sources cannot block telemetry for ever.

**Regression.** The first version ignored unmetered sources. An independent model tester gave them half of the load, and every scan after a
trip was refused for 2 minutes. Test: `UnloadedUnits.UnmeteredSourcesCountTowardTheSupply`.

**Cost.** A scan just after the loss of half of the generation can be refused, until the next.

**Tests.** `Commissioning.RefusesAScanThatCannotSupplyTheMeasuredLoad`, `AcceptsALargeLossOfGenerationOnceTheLoadHasGoneToo`.
