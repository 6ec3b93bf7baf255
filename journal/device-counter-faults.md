# Device counter faults

- **Found by** an independent model tester, on real processes.
- **Symptom:** A preset, reboot or bounce invented openings. A closing that could not be saved blocked trips.
- **Cause:** Every small counter step and every 52a reading was trusted, and an unsaved closing was withheld without limit.
- **Fix:** Presets are recognized, an opening without a counter step waits 500 ms, and a closing is withheld for at most 500 ms.
- **Tests:** BreakerTrackerTest.
