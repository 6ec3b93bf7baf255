# A refused restore ended an accepted one

**Found.** An independent model tester of the command history, by reading.

**Cause.** A second request joins the running restore and is refused after 14 s without a closing. That stopped the
restore, which could otherwise wait 60 s for frequency or an interlock.

**Fix.** If the request added no feeder, it alone is refused, with `restore_in_progress`. One that added a feeder still
stops the restore, so that a refused request closes nothing.

**Tests.** `Restore.RefusedRepeatDoesNotEndAnAcceptedRestoreThatWaits`,
`Restore.RefusedRepeatNeverClosesAnOpeningThatItAdded`.
