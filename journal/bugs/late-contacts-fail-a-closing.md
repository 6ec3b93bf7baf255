# Late contacts raised `breaker_stuck` at a closing

**Found by** the authors, in a restore on real processes whose Modbus contacts were 440 ms late. The manual allows 0.5 s.

**Symptom.** Every feeder closed, and `breaker_stuck` was raised. A breaker with no counter would also become `unobserved`.

**Cause.** The gateway showed the breaker as known to be open 0.3 s after the pulse, which covers only its travel.

**Fix.** After a close pulse the breaker stays unknown for a further 0.5 s. A trip keeps its 0.3 s, because the shed must
replace a stuck breaker at once, and the load shows late contacts.

**Cost.** A breaker that ignores a close is reported 0.5 s later.

**Test.** `PendingCommandTest.LateContactsDoNotShowAClosingAsFailed`.
