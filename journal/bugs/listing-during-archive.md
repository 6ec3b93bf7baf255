# `zomara audit` printed no entry during an archive

- **Found by** an independent model tester, on real processes: 14 of 617 listings were empty or short.
- **Cause:** One request read the count, and a second the entries from that offset. A trim in between shifted the offsets.
- **Fix:** One request with `order=newest`. A limit above 1,000 reads the whole list, which detects a trim.
- **Test:** `NewestRecordsAreListedDuringATrim`.
