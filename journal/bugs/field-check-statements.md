# Lists and messages ignored field checks

**Found by** an independent model tester of the console.

**Symptom.** A breaker found closed stayed in the list of open feeders. One found open was "committed", "not open" and
"failed to act".

**Cause.** Each of these used relays' readings alone.

**Fix.** The list uses last known positions, and both messages mention unlogged openings. The report blames no feeder
whose log is unconfirmed.

**Cost.** A substation that crashed is listed as failed only once it has been read again.

**Tests.** `IncidentApi.FeederFoundClosedByAFieldCheckIsNotListedAsOpen`,
`IncidentApi.OpeningFoundByAFieldCheckIsNeitherCommittedNorAFailure`.

A check that wrongly finds a feeder open raises `load_shed`, and its correction clears that alarm. It then awaits an
acknowledgement like every cleared alarm. That is kept: operators were alarmed, and the history must say so.
