# Relay close check

- **Found by** an independent model tester, on real processes.
- **Symptom:** A restore closed a feeder that its relay had logged as external. Late frames made relays refuse orders.
- **Cause:** The relay ignored its own record, and the configured sample delay.
- **Fix:** It checks both.
- **Tests:** RefusesCloseAfterItsOwnExternalRecord, AllowsForTheConfiguredFrameLatency.
