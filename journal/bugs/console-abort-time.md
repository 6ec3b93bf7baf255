# The console dated an abort too early

- **Found by** an independent model tester of the console, by reading.
- **Cause:** Its clock is low by the delay of the last status. On a slow link, an abort could be `superseded` by a restore that preceded it.
- **Fix:** An abort adds that status's round trip, as on the command line.
- **Test:** `dates an abort by the upper bound of the time, and other commands by the lower`.
