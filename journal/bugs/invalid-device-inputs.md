# Invalid device inputs

- **Found by** an independent model tester, on real processes.
- **Symptom:** Absent or modified PMU data was used, and an unsheddable feeder's coil could be shared.
- **Cause:** 0x8000 and STAT bit 9 were ignored, and those coils were dropped before the check.
- **Fix:** All three are refused. The standard's text was not checked.
- **Tests:** AbsentIntegerIsInvalid, ModifiedDataIsInvalid, NamesTheLineAndCauseOfEachError.
