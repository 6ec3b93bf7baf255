# A delayed abort stopped a later shed

**Found by** an independent model tester of clients, with the store paused.

**Symptom.** An unanswered abort, repeated with its request id, stopped another operator's later shed at 5 of 30 MW.
A repeated acknowledgement covered an alarm that had spread. By reading, it could also cover a later `store_rolled_back`,
which permits closing.

**Cause.** Neither command compared its `issued_s` with what had happened since.

**Fix.** Both are refused as `superseded`.

**Cost.** A superseded abort stops nothing, so its operator must send a new one. So must one who acknowledges an alarm as
it spreads.

**Tests.** `DelayedCommand.AbortDoesNotStopALaterManualShed`, `DelayedCommand.AcknowledgementDoesNotCoverALaterRaising`.
