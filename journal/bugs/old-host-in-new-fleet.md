# A host of 0.1.0 could join an upgraded fleet

**Found** by a developer, in a trial of a mixed fleet: old relays opened 12 feeders that the new servers did not log.

**Cause.** The upgrade kept every key, so the releases accepted each other's datagrams and misread them.

**Fix.** A revision of 0.1.0's output has new node keys. An old host then gets no sample, table or order, and is shown as
unreachable. Tokens and certificates stay. `zomara up` also removes the shared memory that a killed 0.1.0 supervisor left.

**Rejected.** A new envelope version would also shut out 0.2.0, whose upgrade is online.

**Cost.** None: that upgrade stops every host anyway.

**Tests.** `StoppedHostUpdate.UpgradeFromTheFirstReleaseReplacesTheKeysOfItsNodes`,
`StoppedHostUpdate.StartRemovesTheSharedMemoryOfAnotherRelease`.
