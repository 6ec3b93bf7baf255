# `apply` restarted servers during an incident

**Found.** An independent model tester of the operator's tools tripped a unit during `apply` on a host without relays.

**Cause.** `apply` read only the host's own relays.

**Fix.** Coordinators and concentrators note each frequency excursion in shared memory, which `apply` reads. A host
with only a store member reads the open incident from the store.

**Rejected.** Asking the API: a host holds no token.

**Cost and limits.** A store-only host learns of an incident when it is committed, within about a second. A host with only the
simulated plant sees none, and has no server or relay to restart.

**Tests.** `DisturbanceMonitor.HostWithoutRelaysHoldsAfterAnExcursionThatAServerSaw`,
`DisturbanceMonitor.HostWithOnlyAStoreMemberHoldsWhileAnIncidentIsOpen`.
