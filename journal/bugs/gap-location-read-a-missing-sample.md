# Locating a loss in a gap crashed the concentrator

- **Found by** the developers, in `trip-after-held-loss` with basic wiring and an experimental change of the relays, as the grid collapsed.
- **Symptom:** A segmentation fault in `locate_by_voltages`.
- **Cause:** It dereferenced the sample before a gap, which the history did not hold. Why that sample was absent was not traced.
- **Fix:** With no such sample it finds no bus, and the step keeps its earlier one. That study then ran to its end.
- **Cost:** None.
- **Test:** `LocateByVoltages.FindsNoBusIfTheHistoryLacksTheSampleBeforeTheStep`.
