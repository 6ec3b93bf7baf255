# A refused `start-without` took effect

**Found by** an independent tester of the operator's tools.

**Symptom.** Five members were renewed to three, and the only kept member with a tag was still off. `start-without` for it, run as the others started,
was refused for lack of `--accept-data-loss`. They founded a cluster anyway, and the tag was lost (4 of 4).

**Cause.** Only the command checked the flag. A starting member reports no member count, so the first check passed, and the members kept that declaration for 3 s.

**Fix.** The declaration carries the flag, and the members enforce it ([histories-by-evidence.md](histories-by-evidence.md)).

**Cost.** None.

**Test.** `MembershipRules.DeclarationWithoutAnAcceptedLossStartsNoRenewedStore`.
