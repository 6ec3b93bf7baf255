# An unrelated setting superseded a delayed line mark

**Found by** an independent model tester of the API.

**Symptom.** A line mark that a failover had delayed was refused after a later change of the reserve credit.

**Cause.** Its audit entry named no feeder, so it counted as a system-wide setting.

**Fix.** The entry lists its lines, and conflicts only with a mark of one of them.

**Cost.** One more field in the audit entry. An entry of 0.2.0 lacks it, and supersedes no line mark.

**Tests.** `Commissioning.DelayedLineMarkIsSupersededOnlyByAMarkOfTheSameLine`.
