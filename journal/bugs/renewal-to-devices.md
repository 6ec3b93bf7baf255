# A deployment that went from simulation to real devices started armed

**Found by** an independent model tester of the operator's tools: 13 real breakers opened while none had been armed.

**Cause.** `init --from` advised `--renew`, which keeps the store and with it the simulation's armed order.

**Fix.** Both refuse to add or remove `points`. `--renew` without `--from` cannot, so the leader also sends no armed
table that no command armed.

An `arm` command of the simulation still held: on real hosts, no feeder was in shadow mode after such a renewal. A flag in the
stored settings would miss the relays' saved mode and the simulated openings. So `zomara up` marks a simulation's data with the
file `data/simulated`, and refuses it with `points`. It also refuses a gateway's data without `points`.

Data that only 0.2.0 has run has no marker. But each host with real devices has a gateway, whose directory that release created. So a
replica or a relay's data without `data/devices` is refused too. The marker `data/real` lets a host start that loses this directory later.
A tester then copied a new deployment over such data. `init` had created `data/devices`, and no longer does.

**Cost and limits.** An operator who copies a real replica to a new host of a renewal must create `data/devices`, as the error says. An `arm`
command still holds in a simulation's backup that an operator restores.

**Tests.** `StoppedHostUpdate.SimulatedDataIsRefused*`, `StoppedHostUpdate.RealHostStartsWith*`, `StoppedHostUpdate.NewDeploymentThatIsCopied*`,
`DeviceDeploymentTest.DoesNotContinueASimulatedDeployment`, `StoppedHostUpdate.RealDevicesAndASimulationShareNoData`,
`Capacity.StoreOfASimulationSendsNoArmedTableToRealDevices`.
