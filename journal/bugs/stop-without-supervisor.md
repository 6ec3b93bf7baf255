# `systemctl stop` left nodes running

**Found** by a developer, in a check under systemd.

**Symptom.** A stop within 1 s of the supervisor's death reported success, and every node kept running.

**Cause.** Nodes must outlive their supervisor, so the unit kills only that process. While a unit awaits its restart,
systemd stops it without running any command.

**Fix.** The unit wants `zomara-cleanup@`, which stops when it is no longer needed and then signals what remains.

**Rejected.** `ExecStopPost` also runs after a crash, and not after this stop. `PartOf` passes on automatic restarts. A
wrapper as the main process would make the documented replacement of the supervisor kill every node.

**Cost.** In that case the nodes exit just after `systemctl stop` returns.

**Tests.** `ServiceUnit.StopReachesNodesWhoseSupervisorHasJustDied` reads the units.
