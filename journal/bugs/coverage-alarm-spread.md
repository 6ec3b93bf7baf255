# An acknowledged coverage alarm hid a worse cause

**Found by** an independent model tester, on real processes.

**Symptom.** `largest_unit_uncovered` was acknowledged for an 11 MW unit whose cut was 0.7 MW short. It stayed acknowledged when the 80 MW unit lost
its coverage.

**Cause.** An alarm is raised again when it gains a feeder or a server, and this one had neither.

**Fix.** A short cut with a safe nadir is only a warning. The critical alarm has subjects: each unit whose nadir is under `minimum_hz`, and too
little armed load.

**Cost.** A unit whose output moves around its limit raises it again each time. A leader of 0.2.0 stores no subjects.

**Test.** `CoverageAlarm.NeedsANewAcknowledgementWhenItSpreads`.
