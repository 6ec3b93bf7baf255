# A deployment that went from simulation to real devices started armed

**Found by** an independent model tester of the operator's tools: 13 real breakers opened while none had been armed.

**Cause.** `init --from` advised `--renew`, which keeps the store and with it the simulation's armed order.

**Fix.** Both refuse to add or remove `points`. `--renew` without `--from` cannot, so the leader also sends no armed
table that no command armed.

**Cost and limits.** After such a renewal, relays get no table for 30 s, and an `arm` command of the simulation still holds.

**Tests.** `DeviceDeploymentTest.DoesNotContinueASimulatedDeployment`,
`Capacity.StoreOfASimulationSendsNoArmedTableToRealDevices`.
