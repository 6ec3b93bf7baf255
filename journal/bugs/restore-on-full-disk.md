# A restore onto a full disk was dropped, and applied later

**Found by** an independent model tester of the operator's tools.

**Symptom.** The other members started from the old data with no alarm. At a later cold start the restore erased the
writes confirmed since.

**Cause.** A member that could not found a cluster reported an empty disk, and hid its restore.

**Fix.** It still reports the restore. The others wait until it founds, another restore supersedes it, or `start-without`
cancels it with a later term.

**Cost.** That start needs an operator.

**Tests.** `MembershipRules.RestoreOnAnUnusableDiskIsNeitherDroppedNorAppliedLater`.
