# A cut-off leader served a wrong shed preview

- **Found by** an independent model tester of operator histories, on real processes.
- **Symptom:** From 1.0 to 1.2 s after a partition, the old leader listed higher ranks, or no load at all.
- **Cause:** Relays count as unreachable after 1 s, and the lease lasts 1.2 s.
- **Fix:** A coordinator that has not heard a majority of the concentrators for 0.5 s answers 503, unless it still leads after 2.2 s.
- **Cost:** No preview for 1.7 s after most concentrators fail.
- **Test:** `PartitionedView.ServesNoShedPreviewWhileALeaderMayHaveBeenCutOff`.
