# A repeated `apply` waited for the relays that a server's host had gained

- **Found by** an independent model tester of the operator's tools, on real processes: 3 of 3 repeats exited 1.
- **Cause:** The new nodes were derived from the installed `host.toml`, which the first run had replaced.
- **Fix:** `apply` saves the previous revision's nodes in the host's file `previous-nodes`. A new node that needs a restart is awaited like any other.
- **Regression:** The first version read the revision after it had dropped root, so `sudo zomara apply` failed for a host of the service
  user. An independent model tester found that.
- **Tests:** `RepeatedUpdateKnowsTheNodesOfThePreviousRevision`, `RootAppliesARevisionThatTheHostsOwnerCannotRead`.
