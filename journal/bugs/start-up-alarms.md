# Alarms of the first 15 s left no record

**Found by** a model's review of the project's own records.

**Symptom.** A condition that came and went just after a leader's restart was never committed.

**Cause.** Any active alarm, even an old one, kept the process in start-up.

**Fix.** Start-up ends once every condition is already committed. A stuck breaker or failed disk is committed even
during start-up.

Any other alarm that was listed during a cold start, and cleared in it, still left no record. The leader now commits it as it clears,
acknowledged by `(start-up)`. Requiring an operator's acknowledgement was rejected, because every start would leave alarms.

**Cost and limits.** A cold start adds its alarms to the history. One that lasts is committed after up to 15 s, with its own time, so a
leader that dies before then loses that time. One that clears is not recorded while an earlier occurrence is still listed.

**Tests.** `AlarmLifecycle.AlarmThatClearsDuringStartUp*`, `AlarmLifecycle.CommittedAlarmDoesNotProlongStartUp`, `AlarmLifecycle.StuckBreakerIsRecordedDuringStartUp`.
