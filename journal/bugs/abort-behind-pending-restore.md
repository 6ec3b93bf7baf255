# A restore that was later refused superseded an abort

- **Found by** a model reader of the code, and shown on real processes by an independent model tester.
- **Symptom:** A delayed abort was refused as `superseded` by a pending restore. That restore was refused too, and the manual shed resumed.
- **Cause:** A pending restore only suspends a shed, but counted as having ended it.
- **Fix:** Such an abort ends the shed and leaves the restore running, as in the order of issue.
- **Unchanged:** A delayed manual shed is still refused, because it would end the pending restore. Its refusal changes nothing, and it can be repeated.
- **Cost:** None.
- **Test:** `DelayedCommand.AbortStopsAnEarlierManualShedWhateverBecomesOfALaterRestore`.
