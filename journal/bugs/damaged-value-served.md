# A running member served a damaged value

**Found by** an independent model tester of the store's fixes.

**Symptom.** After one flipped bit, a restarted coordinator read a tag on the wrong feeder, closed the right one, and
stored the damage with a valid checksum.

**Cause.** Checksums were verified only when a member started.

**Fix.** Each read fetches its checksums in the same transaction. A mismatch fails the read and writes a key that makes
every member verify itself. Periodic verification was rejected: it leaves a window, and reads the whole store each time.

**Cost.** Twice the read operations, and one local read in each of a supervisor's polls.

**Tests.** `RecoveryRealTime.RunningMemberServesNoDamagedValue`.
