# Alarms of the first 15 s left no record

**Found by** a model's review of the project's own records.

**Symptom.** A condition that came and went just after a leader's restart was never committed.

**Cause.** Any active alarm, even an old one, kept the process in start-up.

**Fix.** Start-up ends once every condition is already committed. A stuck breaker or failed disk is committed even
during start-up.

**Cost.** Conditions that a cold start itself causes, such as unreachable relays, are still shown but not committed for
up to 15 s.

**Tests.** `AlarmLifecycle.CommittedAlarmDoesNotProlongStartUp`, `AlarmLifecycle.StuckBreakerIsRecordedDuringStartUp`.
