# A trip's report gave the time of the restart as its onset

**Found by** an independent model tester of the operator's tools, as a lead, and confirmed on real processes.

**Symptom.** After a backup, a trip and a `store restore`, the report said "Onset at" a time 25 s after the trip, and "No feeder opened"
beside ten untimed openings.

**Cause.** The trip's only remaining evidence was a unit that was online in the backup's last table and offline in the first telemetry. The
incident stores both times, but reports showed the later as a measurement. Any outage that hides the samples did the same.

**Fix.** If neither continuous samples nor a timed opening date the loss, the report gives the interval, the API has `earliest_onset_s`, and
the console and the command line mark the onset. A count of openings says when the log may lack some.

**Limits.** The true time went with the lost writes. A COMTRADE file has one trigger time, which is the interval's end.

**Tests.** `IncidentApi.OnsetIs*`.
