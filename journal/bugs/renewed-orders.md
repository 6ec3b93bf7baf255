# Renewed orders ignored new exclusions

**Found by** an independent model tester of operator histories, and one of the records.

**Symptom.** A restore closed a feeder 0.7 s after the log said `external`, and a manual shed opened one 1.7 s after its
protection.

**Cause.** Exclusions were checked only when a step was planned, and a step is renewed for 3 s.

**Fix.** Each order checks them again, and a step that fails the check is cancelled and planned anew.

**Cost.** None measured.

**Tests.** `UnreadOrder.IsNotRepeatedOnceTheOpeningIsKnownToBeExternal`,
`UnreadOrder.IsNotRepeatedOnceItsFeederIsProtected`.
