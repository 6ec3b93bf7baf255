# Two messages around an archive were wrong

- **Found by** an independent model tester of operator histories, by reading. The tests reproduced both.
- **Symptom:** The repeat of an executed command, after its entry was archived, was refused as if it had never acted. An unanswered
  `zomara archive` advised `--request-id`, which it ignores.
- **Cause:** Both used the message of the general case.
- **Fix:** The refusal says that an earlier attempt may have taken effect. `archive` advises keeping the file, and repeating with a new one.
- **Tests:** `DoesNotActIfItsAuditEntryMayHaveBeenArchived`, `UnansweredArchiveAdvisesANewFile`.
