# Second shadow interval

- **Found by** an independent model tester, on real processes.
- **Symptom:** A cut-off relay left shadow mode for good.
- **Cause:** Only the first shadowed interval was kept.
- **Fix:** The next one's start is kept too.
- **Tests:** KeepsALaterIntervalWithoutANewerTable.
