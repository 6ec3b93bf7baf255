# The console shed twice if an unknown outcome resolved during the confirmation of its repeat

- **Found by** an independent model tester of the console, on real processes: 21 MW opened for 10 MW, in 2 of 2 runs.
- **Cause:** The repeat was matched at Confirm. By then the audit trail had resolved the first command, behind the dialog.
- **Fix:** It is matched when the dialog opens, and keeps that `request_id`.
- **Test:** `keeps the request_id of a repeated shed if the first resolves during its confirmation`.
