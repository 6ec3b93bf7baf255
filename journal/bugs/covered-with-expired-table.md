# Coverage said `covered` while every relay was on its fixed stage

**Found by** an independent tester of the control room's tasks.

**Symptom.** With every concentrator paused for 40 s, coverage and what-if gave a nadir of 59.35 Hz. The trip was then shed by fixed stages, below 58.56 Hz (2 of 2).

**Cause.** Both used the newest table at any age.

**Fix.** A table of over 25 s gives no coverage, as before the first table. Both requests get 503 `no_table`, and the metrics and IEC 104 have no covered unit.

**Cost.** The refusal begins up to 3 s before relays fall back. Coverage still assumes that a current table has reached the relays; `relay_fallback` reports those that it has not.

**Test.** `LiveCoverage.IsRefusedOnceTheTableHasExpired`.
