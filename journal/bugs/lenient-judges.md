# The verdict, the oracle and the expected failures could each hide a bug

**Found by** an independent tester, who read the judges. One wrong opening, for a battery's faulty meter, had passed the verdict on real processes.

| Judge | It accepted | Now | Test |
|---|---|---|---|
| The amount | Any over-shed of a loss under 40 MW with no network | Only the under-shed and the recovery are excused there | `VerdictTest.ForbidsOverShedOfSmallLossWhileWideAreaIsDown` |
| Cut-off relays | No action by them, if nothing else had opened | They are judged on the newest fresh table, and the net deficit | `VerdictTest.RequiresCutOffRelayToActIfNothingOpened` |
| Late openings | Feeders that replaced a working battery whose meter or link was faulty | Only a battery that fails, trips or empties excuses them | `BatteryVerdict.AllowsLateOpeningForAFailedBatteryButNotForItsMeter` |
| The oracle | A violation of its own kind at any size | None that is further beyond the limit than its own | `Oracle.ExcusesNoViolationThatIsLargerThanItsOwn` |
| An expected failure | Any size, and any other kind beside it | Exactly the listed kinds, each within 2% of its size | `KnownFailure.ShowsItsExpectedFailure` |
| CI's sweeps | 4 profiles, with full wiring | Every profile in both wirings, with each broken seed and its kinds listed | `ProfileSweep.HasOnlyKnownFailures` |

A violation's size is its distance beyond the limit, in MW or Hz. Other kinds count 1 for each occurrence.

The stricter verdict changed the result of one scenario file: with full wiring, `blackout-split-collapses-small-island` sheds 18.8 MW for 9.1 MW, and had counted as held.
