# Modbus coil writes

- **Found by** an independent model tester, on real processes.
- **Symptom:** A busy response left a coil on, and a killed gateway's trip arrived seconds late.
- **Cause:** The off write's exception was ignored, and SO_LINGER was set only on closing.
- **Fix:** The off write is retried, and SO_LINGER is set on connecting. A restart during a device outage also left a coil on,
  because only shared memory knew of the pulse. It is now saved with the counts. The trip does not wait for that, so a power loss
  within the one sync still loses it. A failover no longer writes off the coil of an old command, which it did even in shadow mode.
- **Tests:** `SavesItsCoilsAndReadsAFileWithoutThem`, `SuccessorExplainsAnOpeningAndEndsThePulse`.
