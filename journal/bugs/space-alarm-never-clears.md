# `store_full` did not clear with 0.5 to 1 GiB in use

- **Found by** an independent model tester of the operator's tools, on real processes, with filler keys: 2 of 2 runs.
- **Cause:** Defragmentation needed a file of 4 times the bytes in use, and the end of the alarm a file under 1 GiB.
- **Fix:** A member also defragments whenever that would end the alarm.
- **Test:** `Defragmentation.IsNeededIfItEndsASpaceAlarm`.
