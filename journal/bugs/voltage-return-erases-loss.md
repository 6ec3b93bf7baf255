# The return of one substation's voltage erased a loss in progress

- **Found by** an independent tester of the trip path, on real processes.
- **Symptom:** A voltage input returned after 10 s, 1 ms before a trip of 170 MW. Relief took 1 s, and frequency fell to 48.62 Hz.
- **Cause:** Any voltage that returned after 10 s passed for a dead area that had been energized. Every concentrator then discarded its samples.
- **Fix:** One second after a bus loses its voltage, the balance shows whether its load is still supplied. If it is, the return restarts nothing.
- **Not chosen:** Never restarting for one bus. The load of a dead bus that was not found as an island would then return as a loss.
- **Result:** 3 of 4 studies, with four substations and three units, broke a promise before. None does now.
- **Cost:** None measured. If the balance cannot tell, the island restarts as before.
- **Open:** A dead island that rejoins still ends an incident that has just begun (`substation-is-reenergized-before-loss`).
- **Test:** The scenario `voltage-input-returns-at-trip`.
