# A tripped unit returned to the model while telemetry was down

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** an independent tester of the shed, by reading. With scans 60 s apart, a loss 66 s after a trip shed 110% in place of 98%.

**Cause.** `rebuild_models` took the units from the last telemetry, less the trips of the retained disturbances. These are dropped after 60 s, or at a gap.

**Fix.** It also keeps each trip of the previous model that is newer than the telemetry.

**Cost.** A unit that restarts during the outage is missing from the model until telemetry returns.

**Test.** `DeficitTracker.KeepsATrippedUnitOfflineWhileTelemetryIsDown`.
