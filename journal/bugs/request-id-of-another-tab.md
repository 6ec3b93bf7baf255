# A new restore was answered with another tab's old outcome

**Found by** an independent model tester of the console, in Chromium on a real cluster.

**Symptom.** A tab was closed while it sent a restore. A later restore from a second tab read "Accepted", and no breaker
closed.

**Cause.** The fix for [resubmitted forms](resubmitted-form.md) reused the id of any equal command in the storage, which
tabs share.

**Fix.** A tab reuses only the id of a command whose notice it shows.

**Cost.** Equal sheds from two open tabs are two commands.

**Tests.** "does not reuse the request_id of another tab's command", in web/tests/commands.test.ts.
