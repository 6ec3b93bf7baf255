# Breakers with unusable inputs were tripped, and also replaced

**Found by** an independent tester of the connectors, on real processes.

**Symptom.** A GOOSE device stopped publishing, and still subscribed. Its feeders were tripped for 8 s more, and up to 144%
of a loss was shed.

**Cause.** After 0.5 s without a reading, the relay reports that it is unable, so rounds replace its feeder. It still
followed those rounds, and the gateway still wrote the trip. That was harmless only for a device that was wholly
unreachable. The table then kept the row `silent` for 5 s, by a rule that is meant for a feeder that starts to export.

**Fix.** The gateway writes no command for a breaker that is unreachable and that no gateway has read within 0.5 s. It is
the same condition that blanks the relay's samples, so a breaker that rounds do not count cannot open, whichever table its
relay holds. The first table after the reading expires disarms the feeder, if its relay is heard.

**Rejected.** Only disarming sooner: relays take a table up to 0.2 s apart, and a cut-off one keeps it for 28 s.

**Cost.** A breaker with working outputs and failed inputs gives no relief, which is what the manual stated.

**Tests.** `PendingCommandTest.BreakerWithUnusableInputsGetsNoTripUntilItIsReadAgain`, and
`Tables.UnreachableDeviceIsDisarmedByTheFirstTableAfterItsLastReadingExpires`.
