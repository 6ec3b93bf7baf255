# A step of UTC

- **Found by** reading.
- **Symptom:** After a step of 1 s, a host's sample clock stayed apart from the fleet's for 17 minutes.
- **Cause:** Every error was corrected at the rate for a leap second, 1 ms a second.
- **Fix, partial:** Any other step is followed at 20 ms a second, which misreads RoCoF by 4% meanwhile. It has only a unit test.
- **Rejected:** Stepping the sample clock. It cannot step back, so a spurious forward step could not be undone. Stepping only if the
  PMUs agree would separate relay hosts from server hosts, which have none.
- **Second fix:** Slewing toward a step of minutes was itself the fault: it took a healthy host out of the fleet within seconds, and
  needed hours. The sample clock now ignores an error over 60 s, and a frame is dated by whichever clock its PMU agrees with.
  On real processes, with a preloaded library that shifts one host's UTC by 300 s, that host lost its samples before, and
  now stays armed and sheds rightly. Such a host drifts at its oscillator's rate until UTC is corrected; the alarm stays raised.
- **Later:** [wrong-utc-at-start.md](wrong-utc-at-start.md) covers a host whose sample clock is the wrong one.
- **Tests:** ClockCorrection.
