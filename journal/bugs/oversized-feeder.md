# One large feeder blocked every later rank

**Found by** an independent model tester of the shed on edited grids, with real processes. With a cheap feeder of 70 to 130 MW at the cut,
0 to 54% of a trip was shed, and frequency did not recover. `coverage` and `validate` said that the feeder opens, and that the unit is covered.

**Cause.** A round stops before a feeder that would pass the tolerance, and so did every top-up. Coverage used only the nearest amount.

**Fix.** If the shed is short by more than the tolerance and frequency needs a top-up, that feeder opens, unless its surplus would be unsafe.
Coverage stops where a round does, and reports a short cut as not covered, which raises `largest_unit_uncovered`. With a safe
nadir that is a warning. It was critical at first, and an independent model tester showed that its acknowledgement hid a later, real loss of coverage.

**What cannot be fixed.** In order and with whole feeders, no amount is within the tolerance. If the surplus is unsafe too, opening the feeder
breaks the upper frequency limit, skipping it breaks the order, and stopping breaks the recovery. Zomara stops, and fixed stages remain.

**Tests.** `Study.OpensAFeederBeyondTheToleranceIfFrequencyNeedsIt`, `Study.KeepsAFeederClosedIfItsSurplusWouldBeUnsafe`,
`Coverage.StopsAtAFeederThatWouldPassTheTolerance`.
