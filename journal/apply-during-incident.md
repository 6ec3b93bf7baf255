# `apply` restarted servers during an incident

**Found.** An independent model tester of the operator's tools tripped a unit during `apply` on a host without relays.

**Cause.** `apply` read only the host's own relays.

**Fix.** Coordinators and concentrators note each frequency excursion in shared memory, which `apply` reads.

**Rejected.** Asking the API: a host holds no token.

**Cost and limits.** A host with only a store member or the plant still sees no disturbance.

**Tests.** `DisturbanceMonitor.HostWithoutRelaysHoldsAfterAnExcursionThatAServerSaw`.
