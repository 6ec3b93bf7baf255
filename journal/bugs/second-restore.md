# A second restore on another host stopped the store

**Found by** an independent model tester of the store's fixes.

**Symptom.** The store waited with "several members hold a restored backup", although the manual said that the later
restore supersedes.

**Cause.** A restore was compared only with replicas.

**Fix.** It is also compared with other restores.

**Cost.** None.

**Tests.** `MembershipRules.LaterRestoreSupersedesOneOnAnotherMember`.
