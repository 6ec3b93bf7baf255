# One meter's false trip at a split blacked out the island with the surplus

- **Found by** an independent tester of the trip path, on real processes.
- **Symptom:** 10 MW opened for G03's false trip in an island with a surplus of 72 MW. G03 then tripped on over-frequency.
- **Cause:** The end of the export changed the flows at G03's bus as a trip does, which confirmed the claim. Also, a unit whose meter
  reported it offline received no runback, even after that report had been refuted.
- **Fix:** The flows confirm a fall of output only if the bus's phase has not advanced. A unit with a refuted trip is run back, but not tripped.
- **What failed:** The first change alone ended the openings, but 3 of 6 studies still collapsed.
- **Result:** None of those 6, with false trips of both units, collapses or opens a feeder in that island. One reaches 51.01 Hz, and
  the run on real processes 51.03 Hz.
- **Cost:** A real trip at the end of an export needs the balance or the frequency to confirm it.
- **Test:** `false-trip-at-split-in-surplus-island` with full wiring.

**A regression of this fix.** The phase test also held back the second and third of three trips 31 ms apart, by 40 and 80 ms, and `three-trips-under-voltage-block` passed 51 Hz.
It now applies only outside the phase jump of a confirmed trip.
