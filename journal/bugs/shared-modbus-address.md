# Two feeders could share a Modbus address

- **Found by** an independent model tester of the devices.
- **Symptom:** `init` accepted `holding:5` beside `holding:5:3`, and one coil under units 0 and 255.
- **Cause:** Points were compared as written.
- **Fix:** They are compared bit by bit, and those two units, which both address a TCP server itself, are one device. Other aliases,
  such as a device with two IP addresses, cannot be seen in the file; the trip test of commissioning shows them.
- **Tests:** `PointMap.NamesTheLineAndCauseOfEachError`, `PointMap.UnitsZeroAnd255AreOneDevice`.
