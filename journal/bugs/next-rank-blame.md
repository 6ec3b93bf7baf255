# The report blamed a healthy relay

**Found by** independent model testers of clients and of the console.

**Symptom.** After a second trip or a late top-up, the next rank "had a lower bound or a fault".

**Cause.** A later table's `preceding_mw` omits open feeders, while the fleet's bound covers the whole incident.

**Fix.** If the last opening used a later table, the report gives the first table's sum and the total shed, and compares
no bound.

**Cost.** Such incidents have no threshold for the next rank. The log still holds each relay's own figures.

**Tests.** `IncidentReportTest.DoesNotCompareALaterTableWithTheBoundOfTheWholeIncident`.
