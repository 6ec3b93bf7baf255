# Modbus coil writes

- **Found by** an independent model tester, on real processes.
- **Symptom:** A busy response left a coil on, and a killed gateway's trip arrived seconds late.
- **Cause:** The off write's exception was ignored, and SO_LINGER was set only on closing.
- **Fix:** The off write is retried, and SO_LINGER is set on connecting. A restart during a device outage can still leave a coil on.
- **Tests:** none yet.
