# A step of UTC

- **Found by** reading.
- **Symptom:** After a step of 1 s, a host's sample clock stayed apart from the fleet's for 17 minutes.
- **Cause:** Every error was corrected at the rate for a leap second, 1 ms a second.
- **Fix, partial:** Any other step is followed at 20 ms a second, which misreads RoCoF by 4% meanwhile. It has only a unit test.
- **Rejected:** Stepping the sample clock. It cannot step back, so a spurious forward step could not be undone. Stepping only if the
  PMUs agree would separate relay hosts from server hosts, which have none. So a step of minutes still needs a restart.
- **Tests:** ClockCorrection, KnownIssueClockCorrection.
