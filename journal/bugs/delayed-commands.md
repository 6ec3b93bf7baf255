# Delayed and repeated commands undid later ones

**Found by** an independent model tester of operator histories, and one of the records.

**Symptom.** A delayed reserve credit overwrote a later one that was set together with a price. A request id acted again
after an archive, even with `issued_s`.

**Cause.** A change counted as system-wide only if it named no feeder. An archive deleted the entries that recognize and
supersede a command.

**Fix.** Audit entries mark system-wide changes. A trim records its limit, and supersedes every command issued before
it. A client that sends no `issued_s` was [helped later](undated-commands.md), in part.

**Cost.** None measured.

**Tests.** `DelayedCommand.DoesNotOverwriteASystemSettingThatChangedWithAPrice`,
`DelayedCommand.DoesNotActIfItsAuditEntryMayHaveBeenArchived`.
