# A resumed coordinator took old telemetry for current

**Found by** an independent model tester of clients and connectors.

**Symptom.** Posts that had waited in its socket put a tripped unit back online, and the loss was counted twice.

**Cause.** A post without `measured_s` was dated when it was parsed.

**Fix.** Telemetry is refused for 1 s after a pause of over 1 s. Status 503 would have been forwarded to the leader, so
it is 429.

**Cost.** One scan can be lost after a pause.

**Tests.** `Commissioning.RefusesTelemetryThatMayHaveWaitedDuringAPause`.
