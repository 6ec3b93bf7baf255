# Nothing could be shed for recovery after most of a loss had returned

**Found by** the scenario `swing-after-returned-generation`, once [the size no longer grew](meter-noise-raised-line-losses.md). Its lowest bus reached 49.799 Hz, 11 s after the loss.

**Cause.** 51 MW stopped and returned, and 5 MW of load came on. Any amount up to the returned loss is right, and recovery could use a little of it, but only if no part of the step had been released.
The 5 MW had been. The scenario passed only because they were sized at 6.8 MW, which left room for one more feeder. They are now sized at 6.2 MW.

**Fix.** The returned part of a released loss gives the same allowance as an unreleased loss.

**Tests.** That scenario with full wiring, and `partial-return-in-sag` with basic wiring, which was an expected failure.
