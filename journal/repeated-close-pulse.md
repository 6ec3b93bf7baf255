# Repeated close pulse

- **Found by** an independent model tester, on real processes.
- **Symptom:** Restore closed onto a fault up to 25 times, and a stalled write closed a tagged feeder.
- **Cause:** An unread result was taken for no effect.
- **Fix:** The gateway tracks each command until a later poll, and gives repeats one pulse. A new restore waits 2 s.
- **Tests:** RepeatedCloseGetsOnePulse, UnansweredCloseIsUnknownUntilReadAfterItsTravel.
