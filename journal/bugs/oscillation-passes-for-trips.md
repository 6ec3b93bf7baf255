# A large forced oscillation passed for faults and trips

- **Found by** the lead developer's sweeps with no meters.
- **Symptom:** An oscillation of 0.4 to 0.7 Hz near the machines' own frequency opened up to 160 MW, with the mean frequency as high as nominal.
- **Cause:** The models resonate and fall out of step. Their errors were taken for a fault, and then for trips. The test for a fall of frequency passed in each trough.
- **Fix:** A trip that is inferred in or after a fault, during an oscillation, waits until frequency has fallen twice as far as in the 5 s before it, or to 49.4 Hz.
  Relying on the fitted oscillation alone left 2 of 24, because the fit is lost at times. Frequency that has left the steady band on both sides now counts too.
- **Result** on 24 fresh oscillations: 7 opened feeders and 4 collapsed before. Now 1 opens feeders, and none collapses.
- **Cost:** A real trip in a sag during an oscillation of 0.05 to 0.3 Hz is relieved in 370 ms at the median, in place of 255. All 14 such studies held every promise. Other trips are unchanged.
- **Failed for `switching-in-slow-oscillation`:** Measuring a small step's fall from the preceding trough delayed the opening by 40 ms. The switched 5 MW is real, and gives 0.4 of the fall
  of the estimated 12 MW, where 0.25 is required. A stricter share would also hold real small losses, so it was dropped. That case was 1 of 20 close variants, and 0 of 24 wider ones.
- **Test:** The scenario `large-oscillation-imitates-trip`.
