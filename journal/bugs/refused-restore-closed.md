# A restore was refused although it had closed a breaker

**Found by** an independent model tester of operator histories.

**Symptom.** With the relay's host cut off during the closing, the answer was "closed none". By reading, `--mw` and the
headroom omitted such closings too.

**Cause.** An unread breaker counted as open.

**Fix.** An ordered closing that is unread leaves the outcome unknown and the log incomplete, and counts against the
amount and the headroom. Accepting the restore instead was rejected: it may have closed nothing.

**Cost.** A substation that is lost during its step holds the restore until it returns or is field-checked.

**Tests.** `UnreadOrder.LeavesTheOutcomeOfItsRestoreUnknown`, `UnreadOrder.KeepsARestoreWithinItsAmount`.

An independent model tester then closed 3.7 MW with `--mw 2`: a closing that only a field check confirmed was not counted
(`UnreadOrder.CountsAgainstTheAmountIfAFieldCheckFindsItClosed`).
