# A restore in a small island caused its own incident

**Found by** an independent model tester of the console.

**Symptom.** An island of one steam and one hydro unit was restored while the hydro unit ramped up from its start. Frequency fell to 59.58 Hz,
the restore stopped, and a feeder was shed again.

**Cause.** The headroom included the starting unit, which follows its ramp and not the load. Once the steam unit was at its limit, only the slow hydro
governor answered a step. A step also checked only the level of frequency, so the next one came while frequency fell at 0.1 Hz/s.

**Fix.** A step after the first waits while the present fall would leave the inner half of the band within 3 s. It also waits while it needs the capacity
of a starting unit, if its own dip would leave the steady band. A unit is starting from when it comes online until its output has not risen by 1% of its
capacity in 10 s. A rotating outage's closings wait in the same way.

Eight studies with different times for the start and the restore:

| Version | Nadir in Hz | Runs with a new shed | Runs that left the band |
|---|---|---|---|
| Before | 59.56 to 59.72 | 8 | 8 |
| With the wait for a fall | 59.60 to 59.76 | 4 | 8 |
| With both waits | 59.90 to 59.96 | 0 | 0 |

The first guess was that the steps were only too frequent. A single step from a steady frequency left the band too. A fixed time after the start was
rejected on paper, because a ramp can have any length.

**Cost.** Such a restore takes 55 s or more in place of 17 s. In 2 of the 8 studies it paused for over 15 s and then completed, which the verdict
reports as `under_restore`, because it counts the starting unit's capacity (`KnownIssueRestoreScenario`). After 60 s without a step it stops, with its alarm.

**Limits.** The first step of a restore does not wait, because it must start within 15 s. A coordinator that starts during a ramp does not know of it.

**Tests.** `RestoreScenario.DoesNotOutrunAUnitOnItsStartRamp`, `RestorePace.WaitsWhileFrequencyFallsTowardTheEdgeOfTheBand`.

**Regression.** An independent tester found that a restore timed out during a 10-minute start ramp, because a step was sized with the starting unit's
headroom and then waited as a whole. A step now shrinks until it needs no starting unit, and keeps its first feeder
(`RestorePace.ShrinksAStepThatNeedsAStartingUnit`). If that feeder alone needs the unit, the restore still waits and stops after 60 s, and a rotating
outage's steps do not shrink.
