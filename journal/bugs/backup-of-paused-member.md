# A backup waited 10 minutes for a paused member

**Found by** an independent model tester of the operator's tools, as a lead.

**Cause.** `etcdctl snapshot save` has no timeout. A fixed one would fail a large store on a slow link.

**Fix.** `backup` fails, and removes its partial file, once that file has not grown for 30 s.

**Test.** `StoreCommand.EndsIfItsFileStopsGrowing`.
