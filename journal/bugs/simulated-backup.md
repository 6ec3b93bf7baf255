# A simulation's backup armed real breakers

**Found by** a reading of the limits in [renewal-to-devices.md](renewal-to-devices.md).

**Symptom.** `zomara store restore` accepted a simulation's backup in a deployment with real devices. Its `arm` commands then held, so
real breakers skipped shadow mode, and its simulated openings took the keys of real ones.

**Cause.** Only a host's data directory recorded that it was simulated, and a backup leaves that directory.

**Fix.** `store backup` of a deployment with a plant first writes the key `zomara/simulated`. `store restore` refuses such a backup if the deployment
has a gateway, and changes nothing.

**Rejected,** on paper. Dropping only the arming: the simulated log would still hide real openings. Refusing every backup with no mark of real
devices: those of earlier builds must restore.

**Later.** A simulation's backup by an earlier build has no mark, and kept its arming. If a command armed it, its records equal those of a real
deployment, so no check of the content can tell them apart. Backups of real devices now have a mark too, `zomara/devices`. With real devices, a backup
with neither is refused until the operator, who alone knows its source, adds `--from-real-devices`. Disarming it instead would have removed the
protection after every restore of a genuine backup. The cost is that one flag, for backups of earlier builds and of a store too full for the mark.

**Test.** `RecoveryRealTime.BackupOfASimulationIsRefusedWithRealDevices`.
