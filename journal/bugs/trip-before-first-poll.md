# A trip just after a gateway failover lost its cause

**Found by** an independent tester of the connectors, on real processes.

**Symptom.** The new gateway wrote three trip coils before its first poll. The log had the cause `unknown` for each, and
`restore --all` skipped them.

**Cause.** A write explains an opening only if the breaker was closed when it was sent. The gateway accepted only its own
poll or sample as evidence, and had neither.

**Fix.** The previous gateway's newest known sample is evidence too, for the same 0.5 s. A crew can have opened the breaker
since, so it is `unobserved` unless a poll or the load shows it closed after the write, as for an inherited command.

**Rejected.** Polling before the first write: a poll of 60 requests outlasts the command.

**Test.** `PendingCommandTest.SuccessorExplainsATripThatItWroteBeforeItsFirstPollAndSample`.
