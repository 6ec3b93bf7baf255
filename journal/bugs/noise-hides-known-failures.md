# Other noise hid known failures

**Found by** a developer, when three known failures stopped failing after a change to the start-up alarms.

**Cause.** A study draws every latency from one sequence. Any change of the servers' messages moves time 0, and so the plant's noise at the events.

**Rejected.** Accepting the failure at any of 12 shifts of the events. An independent model checker noted that the file then no longer shows its bug.

**Fix.** The file must fail as written. If it does not, the test says whether a shift still shows the bug, which tells other noise from a fix.
`loss-with-random-relays-cut-off` and `large-loss-at-low-voltage` were shifted by 0.1 and 1 s. The latter collapses at 2 of 12 shifts.
Their earlier timings remain as `earlier-loss-with-random-relays-cut-off`, which holds, and `large-loss-at-low-voltage-passes-minimum`.
