# An export failed on a slow link

**Found by** an independent model tester of clients.

**Symptom.** `zomara log --csv` failed if the transfer took over 2.5 s.

**Cause.** The timeout of an attempt covered the whole transfer. So did the server's 30 s.

**Fix.** Both restart whenever a part of the response is transferred.

**Cost.** `--timeout` does not end a transfer that makes progress.

**Tests.** `OperatorCommands.ExportMayTakeLongerThanOneAttemptWhileDataArrives`.
