# A brief outage ended a named shed, with no alarm

**Found by** two independent model testers, of client records and of the control room.

**Symptom.** A link failed for 3 s during `shed --substations`. The shed stopped as `feeders_unavailable` with 28 of 30 feeders closed. No alarm said so.

**Cause.** The shed waited for unreachable relays only while load remained to be shed in rank order, which excludes named feeders. Only a restore
and a rotating outage had an alarm for an early stop.

**Fix.** It waits for a named feeder's relay, up to its 60 s without a step. A manual shed that stops for any reason but a restore raises
`shed_stopped`, and an opening of dead feeders raises `open_dead_stopped`. They clear after an hour, so that an upgrade raises none for an old program.

**Cost.** A rotating outage waits for a manual shed, so up to 60 s longer.

**Tests.** `ManualShed.WaitsForTheRelayOfANamedFeeder`, `Commands.ShedThatStopsEarlyRaisesAnAlarmUntilTheNextShed` and the explorer's `links_fail`.
