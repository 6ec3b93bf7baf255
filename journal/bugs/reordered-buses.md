# `init` accepted reordered substations without feeders

**Found.** An independent model tester of the administrator's tools, by reading.

**Cause.** Only substations with feeders were compared. Concentrators' readings and stored traces are indexed by the
rows of `substations.csv`, all of which shift.

**Fix.** Every row is compared.

**Tests.** `Revision.RefusesToMoveASubstationWithoutFeeders`.
