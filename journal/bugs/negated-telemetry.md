# Telemetry with the wrong sign was accepted

An independent model tester of the devices posted negated outputs. Each was clamped to 0 MW, so restore used the reserve. A scan whose
online generators total under -5% of their capacity is now refused. One negated unit still passes. Test: `RefusesNegatedTelemetry`.
