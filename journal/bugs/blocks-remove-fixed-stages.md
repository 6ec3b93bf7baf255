# Protected feeders removed the first fixed stages

**Found by** an independent tester of the shed decision. Protecting the 190 cheapest feeders was accepted. With every table
expired, the largest trip then reached 47.84 Hz.

**Cause.** Stages follow from `feeders.csv` alone, so that they need no server. The guard of settings checked only the adaptive ranking.

**Fix.** A change is refused if it leaves the stages above 48.0 Hz with less than the largest unit's share of the lightest dispatch.
Moving stages with each table was rejected: a relay that missed the change would keep its old stage.

**Cost.** About a sixth of the built-in grid's load can be blocked within those stages. More needs a change of `feeders.csv`.
Settings that were stored before are not checked until a change adds to their shortfall.

**Test.** `Settings.ChangeThatRemovesTheFirstFixedStagesIsRefused`.
