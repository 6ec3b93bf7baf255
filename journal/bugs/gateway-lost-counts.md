# Gateway lost counts

- **Found by** an independent model tester, on real processes.
- **Symptom:** A gateway without counts lost an opening, and restore closed the feeder.
- **Cause:** A leader without a reading took the last logged opening as current.
- **Fix:** It uses the stored `load_shed` alarm to learn of the closing.
- **Tests:** FillBreakerStates.
