# A trip soon after a resynchronization was shed in one former island

- **Found by** an independent tester of the control room, on real processes.
- **Symptom:** G03 tripped 6 s after the ties had closed. Feeders up to rank 233 opened in its former island, and 156 cheaper ones stayed closed.
- **Cause:** Islands joined only once the angle across a line had held for 10 s.
- **Fix:** No open line passes a phase jump on. So if the angle has held for 1 s, and the phase of both islands falls in one sample, they join before that sample
  is read. The joined island starts from the samples in which the angle held, and finds the loss itself.
- **Not chosen:** A shorter hold alone. The frequencies of two islands wander by about 10 mHz, and a synchronizer holds their angle before it closes.
  Line positions would not help either in the default wiring, which has none.
- **Result:** 5 of 6 trips from 3 to 9 s after the closing are shed in order. With a least jump of 10 mHz in place of 5 it was 4 of 6.
- **Still open:** The sixth is a trip of 23 MW. A loss is also shed in its own former island if the angle still swings from the closing.
  `small-trip-after-resynchronization` shows the first case.
- **Test:** The scenario `trip-after-resynchronization`.
