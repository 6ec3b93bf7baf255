# A long resistive fault at a power station was shed just as it cleared

- **Found by** the authors, as `long-fault-imitates-largest-trip`. The second cause showed in 400 faults at the largest station.
- **Symptom:** With no meters, a fault of 0.36 s at G01 opened 150 feeders, and the grid collapsed.
- **Cause:** There were two.
  - A doubtful trip is shed in an emergency if its odds exceed e^3. Its zone gave e^-12, but the size grew to e^11, and the first sample of the clearing raised it to e^19.
  - Rule 6 measures the imbalance 0.36 s after a step. It did so for a step that rule 3 still held as a fault, and so shed 80% of the fault's power.
- **Fix:** The size gives a doubtful trip at most e^5, and a sample that may start a clearing does not raise its odds. With no shed in progress, rule 6 waits
  for the longest fault after a step that no source and no likely trip explains, unless frequency is near its minimum.
- **What failed:** A limit of e^8 on the size, alone, left the case collapsing through rule 6.
- **Result:** [trip-confirmation.md](../trip-confirmation.md) has the counts.
- **Cost:** If a real loss has no known source, such as a unit that telemetry does not show yet, its emergency shed comes up to 0.12 s later.
- **What remains:** A few feeders open if the fault takes frequency to 49.2 Hz, with any wiring. Faults that draw several times a unit's output can still be shed after their clearing.
- **Tests:** `OpensNothingForALongResistiveFaultAtTheLargestStation`, `NoSizeOutweighsAZoneThatShowsARunningMachine` and `TheStartOfAClearingDoesNotRaiseTheOddsOfATrip`.
