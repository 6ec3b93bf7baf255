# The documented trip test was refused

**Found by** an independent model tester of clients and connectors.

**Symptom.** With one feeder armed and its load transferred, `zomara shed 1` got `insufficient_load`.

**Cause.** A manual shed takes only importing feeders, and no more than they carry.

**Fix.** With exactly one feeder armed, it opens that feeder whatever its load.

**Cost.** None.

**Tests.** `TripTest.OpensTheOnlyArmedFeederWithoutLoad`.
