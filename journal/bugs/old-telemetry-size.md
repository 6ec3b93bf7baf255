# Old telemetry overrode the measured size

An independent model tester of the decision saw 68 MW open for 51 with scans 20 s apart. The output's error allowed for no unseen ramp.
It now grows 1.5% for each second by which a table's telemetry is overdue. Test: `UnitStates.WidensOverdueTelemetry`.
