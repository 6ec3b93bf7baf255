# A stream of commands stopped manual shed and restore

**Found by** an independent model tester of operator histories, and one of the API.

**Symptom.** With 8 clients changing prices, an accepted shed opened nothing for 65 s.

**Cause.** Steps and alarms were written only while the command queue was empty.

**Fix.** When both are due, they alternate.

**Cost.** A command can wait for one more write.

**Tests.** `Commands.DoNotStarveAManualShed`.
