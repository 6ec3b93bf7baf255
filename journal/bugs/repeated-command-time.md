# The advised repeat of a restore undid a later shed

**Found by** an independent model tester of operator histories.

**Symptom.** `restore --all --request-id ID` closed the feeders of a shed that followed the first attempt.

**Cause.** Each call sent a new `issued_s`.

**Fix.** A generated id ends with its time of issue. An id of the user's own cannot, so the advice then adds
`--issued-s`.

**Cost.** None.

**Tests.** `OperatorCommands.AdvisedRepeatKeepsTheTimeOfTheFirstAttempt`.
