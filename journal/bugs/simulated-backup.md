# A simulation's backup armed real breakers

**Found by** a reading of the limits in [renewal-to-devices.md](renewal-to-devices.md).

**Symptom.** `zomara store restore` accepted a simulation's backup in a deployment with real devices. Its `arm` commands then held, so
real breakers skipped shadow mode, and its simulated openings took the keys of real ones.

**Cause.** Only a host's data directory recorded that it was simulated, and a backup leaves that directory.

**Fix.** `store backup` of a deployment with a plant first writes the key `zomara/simulated`. `store restore` refuses such a backup if the deployment
has a gateway, and changes nothing.

**Rejected,** on paper. Dropping only the arming: the simulated log would still hide real openings. Refusing every backup with no mark of real
devices: those of earlier builds must restore.

**Limit.** A simulation's backup by an earlier build has no mark. `Capacity.StoreOfASimulationSendsNoArmedTableToRealDevices` covers it only if no command armed it.

**Test.** `RecoveryRealTime.BackupOfASimulationIsRefusedWithRealDevices`.
