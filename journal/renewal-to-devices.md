# A deployment that went from simulation to real devices started armed

**Found by** an independent model tester of the operator's tools: 13 real breakers opened while none had been armed.

**Cause.** `init --from` advised `--renew`, which keeps the store and with it the simulation's armed order.

**Fix.** Both refuse to add or remove `points`.

**Cost and limits.** `--renew` without `--from` knows no previous deployment, so it cannot refuse.

**Tests.** `DeviceDeploymentTest.DoesNotContinueASimulatedDeployment`.
