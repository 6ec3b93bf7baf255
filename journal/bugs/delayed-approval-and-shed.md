# A delayed approval undid a later change, and a refused restore cancelled a delayed shed

**Found by** an independent model tester of the clients.

| Symptom | Cause | Fix |
|---|---|---|
| A repeated approval of `--unprotect` removed a protection that a later command had confirmed | An approval got its proposal's kind and feeders only after the check for later commands | It gets them first |
| A delayed shed was `superseded` by a later restore, which was then refused | A restore with no answer counted as accepted | The shed starts suspended, as if it had arrived first. The restore's answer ends or resumes it |

**Options.** Answering the shed with `outcome_unknown` until the restore has its answer needs no new state, but that answer can wait indefinitely for a
reading. A shed that was issued between two requests of one restore, or before a request that joins an accepted restore, is still `superseded`.

**Cost.** None measured. The test of a shed before a pending restore expected `superseded`. It now checks that the restore closes its feeder, and
that the shed orders nothing.

**Tests.** `DelayedCommand.ApprovalDoesNotUndoALaterChange`, `DelayedCommand.ManualShedRunsOnceALaterRestoreIsRefused`.

**Regression.** An independent tester found that a delayed shed took a named feeder from a rotating outage after the later restore had fixed its scope
without it, so neither program closed the feeder. Such a shed is `superseded` again, and the plan keeps the feeder
(`DelayedCommand.NamedShedTakesNoFeederFromARotatingOutageBeforeALaterRestore`).
