# A split within 2.5 s of a battery's response shed its relief again

- **Found by** an independent tester of the trip path, on real processes.
- **Symptom:** 41 MW opened in an island with a surplus of 10 MW, 2 s after batteries had given 50 MW.
- **Cause:** The lasting imbalance took load from the split's onset, but each setpoint from a sample 2.5 s earlier.
- **Fix:** A battery's setpoint is that of the onset too.
- **Result:** No feeder opens in 3 studies with splits 0.5 to 2 s after three different trips. At 0.5 s, the batteries still add 0.5 MW.
- **Cost:** None measured.
- **Test:** The scenario `split-after-battery-response`.
