# Three kills of etcd discarded an intact disk

**Found by** an independent model tester of the store's fixes.

**Symptom.** With one other disk old, a stale member founded the cluster and a confirmed tag was lost.

**Cause.** The fix for damaged founders counted every failure to found as damage.

**Fix.** A signal or a timeout does not count. Refusing every founder that is behind a damaged log was rejected: one
damaged disk would then stop two good ones.

**Cost.** Damage on which etcd hangs must be found before it starts (damaged-page-structure.md).

**Tests.** `RecoveryRealTime.KilledFounderDoesNotCountAsDamaged`.
