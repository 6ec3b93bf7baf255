# A report blamed healthy relays after a change of the order

**Found by** an independent model tester, on real processes.

**Symptom.** A rotation became active between two trips of one incident. The report listed 92 healthy relays as failed.

**Cause.** It placed every opening in the ranking of the first one's table. The reports of `study` and `run` did the same.

**Fix.** Each opening is ranked, and each skipped feeder found, in the table that the opening names. After a change of the order the report
compares no bound with the next rank. If a table is no longer retained, the order cannot be judged.

**Regression.** A tester then cut a relay off before a manual shed. Its old table still armed the open feeders, and they were blamed. A feeder
that has opened since a table, for any cause, no longer counts as armed in it.

A browser test then failed in one run: a protection far above the cut became active between its two trips, and the report explained nothing.
Only a change up to the next rank now withholds that. Test: `ExplainsTheNextRankIfTheOrderChangedOnlyAboveIt`.

**Cost.** A report builds one ranking for each table that its openings used.

**Tests.** `IncidentApi.EachOpeningIsJudgedInTheOrderOfItsOwnTable`, `IncidentApi.OldTableOfACutOffRelay*`.
