# After a restart of the servers, a master got old events again

**Found by** an independent tester of the connectors, on real processes.

**Symptom.** With a second master offline, the first got 13 openings again that it had acknowledged 70 s earlier.

**Cause.** A coordinator loads events from the oldest cursor of all masters, and skipped to a master's own cursor only while
that master had no started connection. It accepts STARTDT before it has loaded the store.

**Fix.** The first snapshot with the store's events applies each cursor, whether or not its master has started. No event can
be in flight then.

**Test.** `MonitoringTest.MasterThatStartsBeforeTheStoreIsLoadedGetsNoAcknowledgedEvent`.
