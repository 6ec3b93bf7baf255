# A person removed a namesake's tag without its id

**Found by** an independent model tester of the clients.

**Symptom.** Two operators signed in under one name. The second removed the first's do-not-close tag with no id, and a restore closed the feeder.

**Cause.** A tag and a request id belonged to a name. Only proposals used the identity provider's subject.

**Fix.** Both belong to the name and the subject together. The rule for proposals, which takes a local account and a signed-in namesake for one
person, errs toward a refusal there and would have erred toward a removal here.

**Cost.** A signed-in person needs the id to remove an own tag from before this change.

**Tests.** `Tags.OfANamesakeNeedAnId`, `DelayedCommand.RequestIdOfANamesakeIsNotRepeated`.
