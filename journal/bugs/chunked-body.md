# A chunked body counted as 2 MiB

**Found by** an independent model tester of clients.

**Symptom.** Small telemetry posts and an abort got status 429.

**Cause.** A body of unknown size was metered at the limit.

**Fix.** It is metered as it arrives, and can be refused only when it first exceeds 16 KiB.

**Cost.** The start of a chunked body is read before its token is checked.

**Tests.** `Http.ChecksAChunkedBodyByItsReceivedSize`, `RequestQueueTest.ChunkedBodyIsMeteredOnceAndNotRefusedMidway`.
