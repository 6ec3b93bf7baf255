# A refused restore discarded the rest of a manual shed

- **Found by** an independent model tester of operator histories, on real processes.
- **Symptom:** `shed 40`, a restore that stayed pending, and `shed 5` opened 9 MW. The restore was then refused as `log_incomplete`.
- **Cause:** The second shed assumed that the restore which it countermands is accepted, and so replaced the first.
- **Fix:** The second shed keeps the first one's remainder apart. It adds it if the restore is refused, and completes only after that outcome.
- **A model tester broke the first version:** the preview and the check of the amount omitted that remainder (`PreviewIncludesTheRestOfASuspendedShed`).
- **Cost:** Two fields in the stored state. The second shed completes up to 3 s later.
- **Test:** `CountermandedRestore.EndsTheEarlierManualShedOnlyIfItIsAccepted`.
