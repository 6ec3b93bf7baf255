# A report blamed a relay whose feeder an operator had just opened

An independent model tester of clients' records tripped a unit 0.3 s after a manual step. The table still armed the opened
feeder, and the report saw only automatic openings, so it listed the relay as having failed to act.

A feeder that an operator or a crew opened from 5 s before the onset until the first round no longer counts as armed there.
Test: `IncidentApi.FeederThatAnOperatorHasJustOpenedHasNotFailedToAct`.
