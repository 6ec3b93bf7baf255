# After an archive, a report blamed the relays of feeders that were open already

- **Found by** an independent model tester of operator histories, on real processes, in 2 of 2 runs.
- **Symptom:** Four feeders that a manual shed had opened just before a trip were listed as "failed to act", only after `zomara archive`.
- **Cause:** The report excuses a feeder by the openings of any cause from 35 s before the onset. A trim kept only the incident's own.
- **Fix:** It keeps the same openings that the report reads.
- **Cost:** They count toward the 10,000 retained openings. An earlier archive has already deleted them.
- **Test:** `FeederThatAnOperatorHadOpenedHasNotFailedToActAfterATrim`.
