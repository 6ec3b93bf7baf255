# A trip was missed when its output fell before its status

**Found by** an independent model tester of records.

**Symptom.** If one scan showed a tripped unit online at 0 MW, there was no loss and no alarm. At 8 MW, a 20 MW trip was
recorded as 8.

**Cause.** Only the previous scan sized the loss.

**Fix.** The recorder looks two scans further for an abrupt fall from a steady output that coincides with a disturbance.

**Cost.** A unit that is unloaded within two scans during an incident counts as tripped.

**Tests.** `IncidentRecording.SizesATripWhoseOutputFallsOneScanBeforeItsStatus`,
`IncidentRecording.UnitThatRampsDownDuringAnIncidentHasNotTripped`.

## The same scan refuted the trip in tables

An independent model tester of the shed then showed, on real processes, that such a scan with a correct date made concentrators size the loss
again with the unit's inertia. A top-up followed in 13 of 13 runs, 111% was shed in 3 of 7, and no inertia was measured.

Coordinators now ignore scans for up to 2.5 s while an online machine's output has fallen abruptly, so every reader sees one transition. A machine
that is really unloaded so fast reaches the tables that much later. Test: `Commissioning.WaitsForTheStatusOfAUnitWhoseOutputHasVanished`.

An independent model tester broke the first version twice. One timer served all units, so a second trip was not awaited. With 10 s scans, the
ignored scan hid an orderly shutdown, which became a trip. Each unit now has its timer, only scans under 2.5 s apart wait, and they count as
arrivals. Tests: `UnloadedUnits`.
