# `store restore` as root left files that the service could not open

- **Found by** an independent model tester of the operator's tools, as a lead. The test reproduced the ownership.
- **Cause:** The systemd unit runs as `zomara`, and the command created private files as its caller.
- **Fix:** They get the owner of the data directory, also after a failed restore. Changing the user first, as `apply` does, would
  make a backup that root has taken unreadable.
- **Second case:** With `fault_injection`, each `store` command created a stopped host's runtime directory as root, which `zomara up` then
  refused. Another model tester found that. The command now maps injected faults only if that directory exists.
- **Tests:** `RestoreAsRootKeepsTheOwnerOfTheData`, which needs root, and `CreatesNoRuntimeDirectoryForAStoppedHost`.
