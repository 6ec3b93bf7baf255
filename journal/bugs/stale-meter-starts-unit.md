# Two stale readings of one meter shed a trip a second time

- **Found by** an independent tester of the trip path, on real processes. The profile `faulty_inputs` found the second trigger.
- **Symptom:** 11 s after G01's trip, its silent meter repeated "online, 170 MW" for 40 ms. Another 172 MW opened, and the grid collapsed.
  The same readings 2 s after the trip opened 32 MW.
- **Cause:** One online reading started the unit, so the next offline one claimed a trip. A claim for under half of the resolution
  needs no second signal. That test used the unit's model, which was at 0 MW, while the trip's size took the meter's 170 MW for a ramp's lag.
  Within the incident, the first stale reading entered the balance before a freeze could be noticed.
- **Fix:** Each of these closes the first path alone.
  - A meter starts a unit only at no load. Otherwise it is rejected, and telemetry starts the unit.
  - The test for a small claim uses the MW that would be shed.
  - A lag counts toward a trip's size only as far as an earlier sample has it too.

  Within an incident, readings that contradict its trip are ignored until there are enough to show a freeze.
- **Not chosen:** Starting units by telemetry alone. A unit that trips in its first 2 s would then raise no claim.
- **Cost:** A unit whose meter was silent at its start counts as unmetered until a scan agrees. A meter refutes an inferred trip 60 ms later.
- **Tests:** The scenarios `tripped-unit-meter-returns-stale`, `station-reconnects-with-frozen-meter` and `stale-meter-returns-in-incident`.
