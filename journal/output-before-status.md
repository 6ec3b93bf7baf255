# A trip was missed when its output fell before its status

**Found by** an independent model tester of records.

**Symptom.** If one scan showed a tripped unit online at 0 MW, there was no loss and no alarm. At 8 MW, a 20 MW trip was
recorded as 8.

**Cause.** Only the previous scan sized the loss.

**Fix.** The recorder looks two scans further for an abrupt fall from a steady output that coincides with a disturbance.

**Cost.** A unit that is unloaded within two scans during an incident counts as tripped.

**Tests.** `IncidentRecording.SizesATripWhoseOutputFallsOneScanBeforeItsStatus`,
`IncidentRecording.UnitThatRampsDownDuringAnIncidentHasNotTripped`.
