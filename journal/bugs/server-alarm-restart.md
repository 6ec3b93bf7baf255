# A restarted coordinator cleared `store_degraded`

**Found by** an independent model tester of operator histories.

**Symptom.** The alarm vanished for 10 s and lost its acknowledgement.

**Cause.** A new process assumed for 10 s that unheard servers were healthy.

**Fix.** The record lists its servers, and one that it lists stays failed until it is heard. A process clears no alarm
that it has not observed before it has run for 3 s.

**Cost.** One added field.

**Tests.** `StoreAlarm.StaysActiveAndAcknowledgedAcrossARestart`.
