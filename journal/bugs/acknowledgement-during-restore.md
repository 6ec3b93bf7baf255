# Followers showed an acknowledged alarm as unacknowledged during a restore

- **Found by** an independent model tester of operator histories, on real processes.
- **Cause:** The leader removed a closed feeder from the record of `load_shed`. Until its next evaluation, up to 0.5 s later, a follower
  still had that feeder in its condition, and took it for a spread.
- **Fix:** A condition that the committed record has accounted for is raised again only once it spreads on this node.
- **Test:** `AlarmMonitor.StaysAcknowledgedIfTheLeaderRemovesAFeederFirst`.
