# Repeated close pulse

- **Found by** an independent model tester, on real processes.
- **Symptom:** Restore closed onto a fault up to 25 times, and a stalled write closed a tagged feeder.
- **Cause:** An unread result was taken for no effect.
- **Fix:** The gateway tracks each command until a later poll, and gives repeats one pulse. A new restore waits 2 s.
- **Tests:** RepeatedCloseGetsOnePulse, UnansweredCloseIsUnknownUntilReadAfterItsTravel.

An independent model tester broke the first version twice. Without a counter, a restore's last retry came after the 2 s
lockout and closed onto the fault again, so that lockout is now 10 minutes. That also delays a new restore. It was lost
at a gateway failover, and is now saved and inherited (`CloseLockoutOutlastsAFailoverAndARestart`). Load that appears and stops between
two polls counts as an opening. With a counter, a lost request was never repeated, so repeats no longer extend its lockout
(`LaterRetryGetsNoPulseWithoutACounter`, `LostCloseIsRepeatedIfTheCounterHasNotMoved`).
