# With no network, the shed ignored load that had changed

Superseded by the [local decision](../local-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** the `corner_cases` sweep, and then a developer. The cheap feeders' load moved by 25% after the last table, and a trip
shed 123% or 85%.

**Cause.** A relay compared its amount with the table's MW.

**Fix.** It divides a whole amount, and each top-up, by its own load over its tabled load. Both runs then hold.

**Failed attempts.** Raising the first step for a load that had fallen shed 145% when cheaper ranks had risen, as a tester showed.
Only top-ups now allow for a fall. Scaling the share that it opens beside a working fleet left relays closed that the table puts within 60%.

**What remains.** If cheaper ranks rise while the next ones fall, 122% is shed: `blackout-opposite-load-swings`.
With only a tenth cut off, the concentrators must count the change: see [silent-loads.md](silent-loads.md).

**A risen load beside a working fleet.** A relay that sees no shed now divides its share by its own ratio too, but keeps 66% of the loss. Of three studies that shed
114 to 120%, one then held, and the others shed 112 and 115%. Scaling after a visible shed left a relay closed within 60%. Shrinking the first step for a fallen load as well cured one of two opposite swings, broke one of five uniform falls, and
lowered G01's nadir by 0.18 Hz, so it was dropped. A relay's own load is the same in both cases.

**Tests.** Scenario `cut-off-relays-shed-risen-load`. Scenarios `blackout-higher-ranks-load-falls`, `blackout-after-load-rises` and `blackout-after-load-falls`.
