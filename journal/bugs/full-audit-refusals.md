# A full audit trail refused `archive` and `abort`

**Found.** An independent model tester of the records filled the trail with recent entries. `archive` advised running
`archive`.

**Cause.** Only a command that trimmed audit entries or ended a program was exempt.

**Fix.** A trim that deletes anything is accepted, and one that deletes nothing is answered without an entry. Idle
aborts have a second 16 MB.

**Rejected.** Accepting an idle abort without an entry: a delayed restore would then not be superseded.

**Tests.** `Capacity.FullAuditTrailRefusesCommandsUntilATrim`.

A full trail also refused a new tag and a manual shed, which cannot wait for an archive. They now have another 8 MB.
Test: `Commands.FullAuditTrailAdmitsATagAndAManualShed`.
