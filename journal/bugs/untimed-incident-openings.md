# An incident omitted untimed openings

**Found by** an independent model tester of operator histories.

**Symptom.** A relay host paused for 20 s after its trip commands. The incident showed 28 of 31 openings and a complete
log.

**Cause.** An entry without an opening time was dated by its commit.

**Fix.** Its command dates it. An entry with neither time makes each earlier incident incomplete, unless the breaker's
previous entry or a pinned table excludes that incident.

**Cost.** A second scan of the log for each listed incident.

**Tests.** `IncidentApi.IncludesAnUntimedOpeningThatItCommanded`,
`IncidentApi.IsIncompleteIfALaterEntryWithoutAnyTimeMayBelongToIt`.
