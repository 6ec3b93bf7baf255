# A trip was shed as a step, which includes its own model's response

- **Found by** the lead developer's sweeps of the small island with no meters, and by an independent tester for the restore.
- **Symptom:** 115 to 140% of a trip was shed, which can collapse a small island. It followed a sample with no reading at the onset, or came during a restore.
- **Cause:** Until a trip is identified, its unit's model still answers the fall of frequency. The step is then the output plus that response: 28 MW for a trip of 20.
  - With a sample missing there are no flows, so no unit became a candidate.
  - In a restore, one review could drop a trip that had been shed. Its step of 23 MW was released at once, and 0.1 s later the trip of 18 MW was back.
- **Fix:** With no flows, the four units whose trips best fit the size are tested. A plain step that no source explains, and that a candidate could have caused,
  counts as that unit's output until telemetry decides.

  | Fresh variants, no meters | Before | After |
  |---|---|---|
  | 60 trips with every substation paused at the onset | 21 over-shed, 10 over 51 Hz, 1 collapse; median relief 587 ms | 3 over-shed, none over 51 Hz; 401 ms |
  | 80 trips during a restore, of which 40 guided the fix | 4 over-shed, 1 over 51 Hz | None; the same relief |

- **Not reproduced:** 112 studies of a trip after the restore of a manual shed, or long after the unit's restart, all held. The failures need a unit that restarted seconds earlier.
- **Cost:** Added load at a station, of 1 to 1.7 times a unit's output, is shed only up to that output until the next scan.
- **Tests:** The scenarios `small-island-missing-sample-at-trip` and `trip-during-restore-is-briefly-refuted`.
