# A restore outran a unit that ramped slowly

**Found by** an independent tester of [restore-outruns-units.md](restore-outruns-units.md).

**Symptom.** In a two-bus island, a hydro unit ramped to 12 MW in 900 s. A restore counted on its capacity, frequency left the steady band, and a feeder
could be shed again.

**Cause.** A unit counted as starting only while it rose by 1% of its capacity in every 10 s. This one needs 16 s.

**Fix.** The timeout is twice the time that 1% has taken on average since the unit came online, between 10 and 45 s. A fall, as after a governor's response
to a step, lowers the level from which the next rise is measured. An island's only unit never counts as starting, because its output is the load.

Studies of that island, with the restore 1 to 42 s after the start:

| Ramp to 12 MW | Nadir before, in Hz | Now |
|---|---|---|
| 300 s | 59.96 | 59.96 |
| 600, 900 (twice) and 1,500 s | 59.52 to 59.73 | 59.92 to 59.95 |
| 2,400 s | 59.47 | 59.67 |

**What failed.** A timeout of 3 or 5 times the mean gave the same nadirs. But units that a black start had synchronized at 0 MW then still counted as
starting 40 s later, so each step shrank to one feeder, and `RebuildsTheGridAfterATotalBlackout` did not finish.

**Cost.** Such a restore now stops after 60 s with its alarm, as for any ramp of over a minute. The last restore of that black start takes 27 s in place of 22 s.

**Limit.** A ramp of under 1.4% a minute rises less in its first 10 s than the governor of an idle unit moves (`KnownIssueRestoreScenario.OutrunsAUnitThatBarelyRamps`).
Telemetry has no setpoint that would tell them apart.

**Test.** `RestoreScenario.DoesNotOutrunAUnitOnASlowStartRamp`. On real processes the nadir is now 49.95 Hz.
