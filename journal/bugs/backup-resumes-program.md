# An aborted restore or manual shed resumed from a backup

**Found by** an independent model tester of the operator's tools, by reading.

**Symptom.** A backup was taken during a manual shed, which was then aborted. Restored within 60 s, it made the shed continue. An
aborted restore sent close orders again once `store_rolled_back` was acknowledged.

**Cause.** The backup held the program as running, and a new leader continues such a program.

**Fix.** The switching state records the store's loss mark. Under another mark, running programs stop as `store_rolled_back`.

**Rejected.** Stopping a shed while the alarm is active: operators must be able to start one then.

**Cost and limits.** A program that had not been aborted must be requested again. A rollback of most disks without either command
leaves no mark, and only the 60 s timeout ends its programs.

**Tests.** `StoreRollback.AbortedProgramDoesNotResumeFromABackup`.
