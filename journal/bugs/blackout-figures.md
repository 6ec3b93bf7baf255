# A blackout showed a recovery, connected load and faulty sensors

**Found by** an independent model tester of the console.

**Symptom.** The report said "below 49.8 Hz until 0.6 s", the status kept its connected MW, and an alarm called every
relay faulty.

**Cause.** The last sample was taken for the recovery. Relays hold their last load without voltage, and flag their
samples as unusable.

**Fix.** The report says that frequency was still low, and names the lowest sample. In a blackout a reporting relay
counts as 0 MW and raises no sensor alarm.

**Cost.** A real sensor fault shows only once voltage returns.

**Tests.** `IncidentApi.BlackoutHasNoRecoveryTimeAndNoConnectedLoad`, `AlarmLifecycle.BlackoutIsNotASensorFault`.
