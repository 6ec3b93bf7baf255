# A reclosing between two scans of a device's inputs was not logged

- **Found by** an independent model tester of the devices, and then by a search over scan periods, phases and closed times.
- **Symptom:** With no counter, the second opening of an open-close-open sequence was lost if the device's scans missed the closing. With a scan
  every 0.2 s and a closing of 0.1 s, that was 5 of 10 phases.
- **Cause:** The load counted only a closing that was shorter than the interval between polls. Fast polls of old inputs miss longer ones.
- **Fix:** A flow of up to 0.54 s also counts if every poll throughout it read open.
- **Cost:** None found in the 40,000 random sequences of `FastReclosingTest`.
- **Not fixable:** If the breaker is first read open after the flow began, a downstream reclosing before one opening gives the same inputs.
  With scans every 0.4 s, 5 of 20 phases lose the second opening.
- **Test:** `CountsAClosingBetweenTwoScansOfADevicesInputs`.
