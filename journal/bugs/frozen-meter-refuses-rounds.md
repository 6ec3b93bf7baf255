# A relay with a frozen meter refused rounds

**Found by** an independent tester of the device gateway. One PMU repeated its phasors, and its substation's feeders stayed closed.

**Cause.** A constant angle is exactly nominal frequency. The relay took that for a complete and quiet trace, which refutes a round.

**Fix.** Samples that repeat both frequency and voltage exactly refute nothing. They are not blocked, because a simulator with no
noise gives the same samples on a steady grid.

**Cost.** A relay with noiseless inputs does not check rounds.

**Rerun.** With this fix alone no rank was skipped, but openings from 0.9 to 3.9 s took the shed to 130%. The frozen values were still in the
fleet's mean. With STAT bit 9 refused it is 98%. The gateway now also invalidates a bus whose values repeat for 200 ms with no flag
(`RepeatedValuesWithoutAFlagAreInvalid`).

**Test.** `ProtectionTest.FollowsARoundWhileItsMeterIsFrozenAtNominalFrequency`.
