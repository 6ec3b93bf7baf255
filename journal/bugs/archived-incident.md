# An archive emptied retained incidents

**Found by** three independent model testers.

**Symptom.** After `zomara archive`, an incident had 0 openings, a complete log and the verdict "BROKEN".

**Cause.** An incident is a time range over the log, and nothing compared it with a trim.

**Fix.** The trim's checkpoint keeps copies of the deleted openings, newest incident first, up to 10,000 entries. Older
incidents, and those that release 0.2.0 trimmed, are marked incomplete. Leaving the entries in the log was rejected: one
would block the deletion of every later opening of its breaker.

**Cost.** Two added fields, and a scan of the log for each incident at a trim.

**Tests.** `IncidentApi.IsUnchangedByATrimOfItsOpenings`,
`IncidentRecording.TrimMarksTheIncidentsWhoseOpeningsItCannotKeep`.
