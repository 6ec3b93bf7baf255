# A repeated `apply` waited for the relays that a server's host had gained

- **Found by** an independent model tester of the operator's tools, on real processes: 3 of 3 repeats exited 1.
- **Cause:** The new nodes were derived from the installed `host.toml`, which the first run had replaced.
- **Fix:** `apply` saves the previous revision's nodes in the host's file `previous-nodes`. A new node that needs a restart is awaited like any other.
- **Test:** `RepeatedUpdateKnowsTheNodesOfThePreviousRevision`.
