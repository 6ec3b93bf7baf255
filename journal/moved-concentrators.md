# Moving two concentrators at once cut relays off

**Found.** An independent model tester of the operator's tools saw 12 of 48 relays unreported midway through such a
revision.

**Cause.** A relay on the previous revision knows neither new address, and has only two concentrators.

**Fix.** `init --from` moves at most one.

**Tests.** `StoppedHostUpdate.RevisionMovesAtMostOneConcentrator`.
