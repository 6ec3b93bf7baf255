# Successive manual sheds had no interval between their steps

**Found.** An independent model tester of the clients sent small sheds, each when the previous one had completed.

**Cause.** A new shed did not know when the previous one last stepped, so it sized its first step before frequency
showed that one.

**Fix.** A shed inherits the time of the last step.

**Cost.** Such a shed starts up to 0.7 s later, or 1.5 s after an abort.

**Tests.** `ManualShed.WaitsForTheEffectOfThePreviousShedsLastStep`.
