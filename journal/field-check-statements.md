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
