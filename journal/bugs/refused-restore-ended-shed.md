# A refused restore ended a manual shed

**Found by** an independent model tester of operator histories.

**Symptom.** A restore of a closed feeder got `nothing_to_restore`, and stopped another operator's shed.

**Cause.** `start_restore` ended the shed before the restore had an outcome, and any unseen opening kept it from
refusing at once.

**Fix.** Only a requested opening defers the refusal. That alone would have left every later refusal wrong, so a pending
restore now suspends the shed, and its outcome ends or resumes it.

**Cost.** None measured.

**Tests.** `CommandRace.RestoreOfAClosedFeederIsRefusedDuringAManualStep`,
`CommandRace.ManualShedResumesAfterARestoreThatClosedNothing`.

The first version suspended the shed until the outcome was known. An independent model tester showed that it then timed
out behind a lost substation, so it now resumes when the restore ends
(`UnreadOrder.DoesNotSuspendAManualShedBeyondItsRestore`).
