# The upgrade of a server host put its relays on fixed stages

**Found by** an independent tester of the upgrade from `c057425`.

**Symptom.** Each of three server hosts also ran under 10% of the relays. `apply` on the first exited 1 after 30 s, and 17 restarted relays
stayed on fixed stages. A repeat failed too (2 of 2).

**Cause.** An upgrade takes the servers first, because a new relay cannot read an old leader's model, and an old concentrator rejects a new bus node's
frames. `apply` restarted every node of the host, so the two steps could not be separated there.

**Fix.** On a host with both, `apply` with no revision restarts only the store member, coordinator and concentrator, and says what remains.
`apply --relays` restarts the rest. A host that has every coordinator and concentrator is upgraded at once, as before.

**Rejected,** on paper.

- Restarting the relays at the second `apply`: the first one's errors ask for a repeat, which can come before the other hosts.
- Trying one relay first: it stays on fixed stages, and the bus node must precede it.
- Asking the other servers for their release: no message of `c057425` has it, and a host can have no store client.

**Cost.** One more command on each such host. Until then, its relays run the previous program, as every relay host's do before their turn.

**Not fixed.** A relay of `c057425` that restarts after the servers' upgrade has no model that it can read, and reports fixed stages until its own
upgrade. It still follows rounds. Only serving the old model would end that, and the code that trained it was removed with the old decision.
A slice with no model hash would end the alarm, but the relay would still have no model.

**Test.** `RestartPlan.UpgradeOfAServerHostLeavesItsRelaysAndBusNode`.
