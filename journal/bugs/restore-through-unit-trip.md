# A restore continued through a unit trip

- **Found by** an independent model tester of operator histories, by reading. The test reproduced it.
- **Symptom:** A trip that left frequency in the band and opened nothing only delayed the next step by 5 s.
- **Cause:** Only excursions and openings ended a restore.
- **Fix:** A reported trip ends one that has closed a breaker, as `frequency_not_steady`.
- **Test:** `RestoreEndsAtAUnitTripThatOpensNothing`.
