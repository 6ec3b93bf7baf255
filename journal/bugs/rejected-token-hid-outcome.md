# A command reported a bad token, and took effect

**Found by** an independent model tester of operator histories, on real processes.

**Symptom.** While a new token was rolled out, `zomara restore` said "needs a valid bearer token", and the breakers closed.

**Cause.** The leader answered 504 for the pending restore. The next coordinator did not know the token, and its 401 ended the call.

**Fix.** A 401 or 403 ends a call only once no coordinator is left that may accept the token. Any error after an unanswered attempt says that the
command may have taken effect, with its id. The console does the same for a 403; it did already for a 401.

**Cost.** A wrong token is sent to every coordinator. A command with too low a role waits for its timeout if a coordinator is paused. One that
refuses the connection has received nothing, and does not count.

**Tests.** `OperatorCommands.RejectedTokenHidesNoOutcomeOfACommand`, `web/tests/client.test.ts`.
