# COMTRADE showed missing samples as 10 Hz above nominal

**Found by** an independent model tester of clients.

**Symptom.** A reader scaled 99999 to 69.9999 Hz.

**Cause.** The file declares the 2013 revision and used the marker of 1999.

**Fix.** Empty fields. The rule comes from a library's issue tracker; the standard itself was not read.

**Cost.** None.

**Tests.** `IncidentReportTest.ComtradeHasScaledSamplesAndBreakerChannels`, which had asserted the old marker.
