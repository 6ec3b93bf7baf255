# `apply` failed on a server's host that gained relays

**Found by** an independent model tester of the operator's tools.

**Cause.** It waited for the new relays, which need the other servers' update, and the manual updates one host at a time.

**Fix.** On a server's host it does not wait for added relays, bus nodes or gateways once they run.

**Cost.** It cannot report that such a relay never enters service. The alarms do.

**Tests.** `DeferredNodes.AreTheRelaysThatAServerHostGains`.
