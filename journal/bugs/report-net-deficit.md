# The report judged a correct shed as broken

**Found by** a model's review of the project's own records, and confirmed by a tester of clients.

**Symptom.** With a trip and a unit-less loss: "BROKEN: Shed 19.55 MW for 15.1 MW".

**Cause.** Telemetry shows only tripped units, and the report took them for the whole deficit.

**Fix.** A mismatch is "BROKEN" only if frequency failed in the same direction, and otherwise "cannot be judged". The
relays' estimate was rejected as a reference, because they would judge themselves.

A first version took any peak above the steady band as confirmation, and still gave "BROKEN" on real processes. An
excess must now last 10 s, or reach `maximum_hz`.

**Cost.** A wrong amount that governors absorb gets no verdict, though both figures are shown.

**Tests.** `IncidentApi.ShedIsBrokenOnlyIfFrequencyConfirmsTheError`.
