# Shadow mode fired a critical alert

**Found by** an independent model tester of clients.

**Symptom.** `ZomaraFaultBudgetExceeded` fired with 6 of 48 healthy relays in shadow mode.

**Cause.** The rule counted every state but `armed`.

**Fix.** It counts `fallback` and `unreachable`.

**Cost.** None.

**Tests.** monitoring/alerts_test.yml.
