# A second `zomara up` deleted a running host's runtime directory

**Found.** An independent model tester of the operator's tools started a copy of a running host's directory. Crashed
nodes then never returned.

**Cause.** The lock was on the host's directory, but copies share the runtime directory, which an exit removes.

**Fix.** The runtime directory is locked too. It links to its host, so that nodes without a supervisor also refuse a
copy.

**Tests.** `StoppedHostUpdate.CopyOfARunningHostLeavesItsRuntimeDirectory`.
