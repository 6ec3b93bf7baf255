# The webhook dropped an occurrence that recurred within 10 s

**Found by** earlier testing, which left it as an expected failure.

**Symptom.** While the receiver was down, an alarm was raised for one feeder, cleared, and was raised for another. Only the second was ever posted.

**Cause.** Raisings in quick succession share one record, so that they cannot fill the history. The webhook read only the record's last times.

**Fix.** It now replays the record's transitions, which IEC 104 already used. A raising that changes the message, severity or feeders leaves the earlier
values in the last transition.

**Rejected,** on paper. A separate record while an event is undelivered: a flapping alarm would then displace the history during an outage of the receiver.

**Cost and limit.** Those values are stored for up to 16 transitions. Older transitions of one flapping alarm are dropped.

**Tests.** `Webhook.SendsEachOccurrenceOfAQuickRecurrenceAfterAnOutage`, `Webhook.StartsWithOnlyTheLastRaisingOfAQuickRecurrence`.
