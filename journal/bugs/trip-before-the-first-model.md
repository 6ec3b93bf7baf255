# A trip just after a long power loss was shed late, short or twice

**Found by** an independent model tester of the shed, on real processes: every node restarted after 35 s, and a trip 1.1 s after the first table
broke the order. In studies of that second, 35 of 50 broke, and two collapsed.

**Cause.** Models are built from the first table, and arrive up to 2 s after it. A concentrator discarded its cached model together with its
expired table, so it began to follow the grid in the middle of the incident.

**Failed.** Keeping the samples from before the first table: 17 of 24 broke, against 11. The samples were not what was missing.

**Fix.** The cached model is restored at any age, and serves until the next arrives. None of the 50 then broke.

**Open.** With empty disks at every concentrator, as at the first start, no model exists for those 2 s. A table that waited for one would leave the
same loss to the fixed stages, which also pass 48.8 Hz. Known failure `trip-before-the-first-model`.

**Tests.** `RestoresTheModelAndNoTableAfterALongOutage`, and the scenario `trip-after-long-power-loss`.
