# A second fall ended the 30 s after openings that a field check found

- **Found by** reading. The test reproduced it.
- **Symptom:** Restore was accepted 28 s after a fall for which a cut-off relay had opened, if frequency fell again after the field check.
- **Cause:** [Such openings were dated](field-check-skips-hold.md) at the newest fall, and not at all if that followed the check. The check
  stayed valid if reachable feeders ranked first.
- **Fix:** They are dated at the last fall before the check, from a list that covers 30 s.
- **Test:** `SecondFallKeepsTheWaitForOpeningsThatAFieldCheckFound`.
