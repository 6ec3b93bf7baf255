# Retired feeders counted as healthy relays

**Found.** An independent model tester of the clients crashed 6 of 48 relays beside 12 retired rows, and
`fault_budget_exceeded` was not raised.

**Cause.** The share was taken of all rows.

**Fix.** It omits the retired ones.

**Tests.** `FaultBudget.OmitsRetiredFeeders`.
