# Moving two concentrators at once cut relays off

**Found.** An independent model tester of the operator's tools saw 12 of 48 relays unreported midway through such a
revision.

**Cause.** A relay on the previous revision knows neither new address, and has only two concentrators.

**Fix.** `init --from` moves at most one. Another tester found the same with three moved coordinators, whose new keys
left every relay without a table, so the limit applies to them too. `apply` enforces it on a server's host that
skips revisions.

**Tests.** `StoppedHostUpdate.RevisionMovesAtMostOneConcentrator`, `RevisionMovesAtMostOneCoordinator`,
`ServerHostSkipsNoRevisionThatMovesAServer`.
