# Another account's request id suppressed a tag

**Found by** an independent model tester of the API.

**Symptom.** Two operators tagged a feeder with the id `1`. The second was told "accepted", had no tag, and the feeder
closed.

**Cause.** A repeat was recognized by id and command alone.

**Fix.** It must also come from the same account. Ids for each account were rejected: `/audit?request_id=` would become
ambiguous.

**Cost.** The second account gets `request_id_reused`.

**Tests.** `Commands.CannotReuseTheIdOfAnotherAccount`.
