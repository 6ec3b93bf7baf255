# A trip just after a start under-shed

**Found.** The developers, and an independent model tester of the records, tripped a unit 1 to 3 s after starting a whole fleet: 75 to 90% was shed,
and frequency reached 48.7 Hz.

**Cause.** No table exists before the store has a leader, a coordinator has heard the relays, and a version is committed. A relay that has just started cannot
know the age of anything on its disk. Promise 2 allows an adaptive opening only on a committed table of at most 30 s, and prescribes fixed stages
otherwise. Those start under 48.8 Hz and promise no amount. So no change can give the adaptive result here without breaking that promise.

**What holds.** In studies, G02 (110 MW) tripped 0.2, 1, 2, 3 and 4 s after every node's start. The shed was 80, 107, 100, 104 and 99%, and the nadirs
48.71, 48.71, 49.19, 49.69 and 49.69 Hz. Concentrators added to the fixed stages once tables arrived. Every run kept the fallback's limits.

**Test.** `trip-before-the-first-table.toml`.
