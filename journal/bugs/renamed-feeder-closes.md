# Changing the case of a name closed a tagged breaker

**Found.** An independent model tester of the operator's tools wrote `MILL1` for `Mill1`.

**Cause.** Names are compared without case everywhere except in the simulated plant's saved state.

**Fix.** It ignores case too.

**Tests.** `SavedPlantState.BreakerKeepsItsStateWhenTheCaseOfItsNameChanges`.
