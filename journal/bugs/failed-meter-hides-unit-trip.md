# One meter that failed at a split made the concentrators trip the last machine

- **Found by** an independent tester of the trip path, on real processes.
- **Symptom:** G04's meter stopped 0.1 s after a split. G04 and then G03 were tripped, and their island was dead.
- **Cause:** Concentrators learn of each other's trips from the meter. It had passed on the command and reported nothing, so the next
  concentrator in turn counted G04 as a running machine.
- **Fix:** A unit that is armed to trip, and whose meter was heard when a trip could first be commanded, counts as tripped while that meter
  is silent. Once its breaker has had time to open, the RoCoF over 0.1 s decides whether it still runs. The presumption sends no command.
- **Not chosen:** Never counting such a unit again. If its meter failed before the command arrived, no unit would be tripped.
- **Result:** 3 of 7 studies with a silent G04 collapsed before, and none does now. A unit that ignores its trip with a silent meter is still replaced.
- **Cost:** If a meter fails just before the first command, the trip of another unit waits for up to 0.35 s.
- **Open:** A runback is not taken back from a unit whose meter has failed (`last-machine-meter-fails-in-runback`).
- **Test:** `meter-fails-after-unit-trip-command` with full wiring. It is among the known failures because no unit can be commanded with no meters.
