# An accepted arming was not shown as pending

**Found by** an independent model tester of the API.

**Symptom.** For up to 4 s after an accepted command, `/shadow` listed its feeders as neither entering nor leaving.

**Cause.** The lists compared orders only, and orders are at least 3 s apart.

**Fix.** They also compare the committed settings.

**Cost.** None.

**Tests.** `Commissioning.AcceptedChangeOfModeIsPendingAtOnce`.
