# A charging battery's trip is not subtracted from a later loss (open)

**Found by** an independent model tester of the shed, on real processes. A battery that charged at 20 MW tripped, and a 68 MW unit tripped 4.5 s later.
The fleet shed 68.5 MW, and frequency kept its limits.

**Cause.** The record lists the battery as a loss of -20 MW, so both judges expect the sum, 48 MW. To the grid it is a drop of load, which the contract
subtracts only within 2 s of a loss.

**Not changed.** The shed is right for a load of that size, and the record is not altered to suit a judge. Subtracting the battery would need its
telemetry to name the surplus, and was not tried. Test: `KnownIssueStudy`.
