# A field check permitted a restore within 30 s of a shed

- **Found by** an independent model tester of operator histories, by reading. The test reproduced it.
- **Symptom:** After a shed by cut-off substations alone, restore was accepted as soon as they were field-checked.
- **Cause:** Their openings had no time, so they did not restart the 30 s.
- **Fix:** They are dated at the last fall of frequency before the check. After a leader's restart, that costs up to 30 s.
- **Test:** `RestoreWaitsThirtySecondsAfterAFallWhoseOpeningsAFieldCheckFound`.
