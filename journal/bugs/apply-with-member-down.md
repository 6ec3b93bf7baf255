# `apply` blamed a healthy store member while another was down

**Found by** a model's reading of `apply`, and reproduced on real hosts.

**Symptom.** With one store host down, a revision that only replaced a token exited 1 on another store host, with "not in
service: store:0". That member was healthy, and restarting it would have stopped the store. The host's relays could not be
updated either. `apply` itself stopped nothing.

**Cause.** A store member counted as out of service while any member was.

**Fix.** The two states are separate. Reloads complete, and relays restart if no server has to. Servers still wait, because the
failed host may have run one of each role, and the message says that another host's member is down.

**Cost.** None.

**Tests.** `RestartPlan.FailureOfAnotherStoreMemberDelaysOnlyServers`.
