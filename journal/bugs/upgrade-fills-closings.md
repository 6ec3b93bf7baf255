# The upgrade filled the log of closings

**Found by** an independent tester of the upgrade from `c057425`.

**Symptom.** A deployment had archived 200,000 openings. After the upgrade it had 200,000 closings with no time and the alarm
`records_full`, and a new closing was not logged (2 of 2).

**Cause.** Relays and the leader log every missing closing from count 1. The new log did not start where the log of openings had been trimmed.

**Fix.** A leader that finds no log of closings first writes a checkpoint with the openings' trimmed counts. Relays' records up to those counts are
acknowledged and not stored. In a store that was filled already, such closings no longer count toward the limit
([archive-of-an-earlier-client.md](archive-of-an-earlier-client.md)), so its alarm ends with the upgrade.

**Rejected,** on paper. Dropping every closing whose opening is trimmed: a timed one can wait on a relay's disk for that long.

**Cost.** One record.

**Test.** `Trim.LogOfClosingsStartsAfterTheOpeningsThatAnEarlierReleaseDeleted`.
