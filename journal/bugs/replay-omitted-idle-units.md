# `replay` omitted units that were online at 0 MW

**Found by** an independent model tester: 60 MW opened for an 80 MW trip, and 83 MW with a 200 MVA machine at 0.01 MW instead of 0.

**Cause.** Its table and its response model took a dispatch's outputs, and not its list of idle units.

**Fix.** Both use that list.

**Test.** `SteadyHeader.CountsAUnitThatIsOnlineWithoutOutput`. The tester's grid was rerun for the response model.
