# With no network, the shed ignored load that had changed

**Found by** the `corner_cases` sweep, and then a developer. The cheap feeders' load moved by 25% after the last table, and a trip
shed 123% or 85%.

**Cause.** A relay compared its amount with the table's MW.

**Fix.** It divides a whole amount, and each top-up, by its own load over its tabled load. The same runs shed 98% and 107%.

**Failed attempt.** Scaling the share that it opens beside a working fleet left relays closed that the table puts within 60%.

**What remains.** With only a tenth cut off, the promise makes those relays open by their table, and the concentrators count them at
their old load. No rule of the relay can correct that: `load-rises-on-cut-off-relays`, `load-falls-on-cut-off-relays`.

**Tests.** Scenarios `blackout-after-load-rises` and `blackout-after-load-falls`.
