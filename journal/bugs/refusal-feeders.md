# A refusal named feeders that were not requested

**Found by** an independent model tester of operator histories, and one of the console.

**Symptom.** A refused restore of F460 was audited with the tagged F381 alone.

**Cause.** The refusal's feeders replaced the command's, and `nothing_to_restore` listed every excluded feeder.

**Fix.** The audit entry keeps both lists, and a request by name lists no other exclusions.

**Cost.** None.

**Tests.** `Commands.RefusalIsAuditedWithTheRequestedFeeders`.
