# The simulated plant

**Problem.** The plant is the judge of every result, and its description leaves some choices open.
Each one was settled toward the literal text or, failing that, toward the harder case.

| Question | Choice | Why |
|---|---|---|
| Integration | Fourth-order Runge-Kutta, split exactly at each event | A fixed 1 ms step would move a loss or an opening by up to 1 ms and take 20 steps a sample. The swing modes are below 1 Hz, so one 20 ms step is enough; stiffer grids get shorter steps. |
| The MW of a tripped unit | Mechanical power | The first idea was electrical power. Just after an earlier trip that includes energy drawn from the rotor, so two losses would sum to more than the grid lacks. |
| Secondary control | Moves what the error draws from governors and load into the dispatch, over 30 s | An integrator with a fixed frequency bias is the same while governors are linear, but acts faster than 30 s once they saturate, which would flatter an under-shed. |
| Restored or switched-in load | Dips the voltage as a loss does | Otherwise a relay could tell switching from a loss by the voltage alone. |
| A sag and the MW reading | The reading follows the sagged voltage | A load filter must then cope with sags. |
| Voltage noise | None by default | The description gives noise for frequency and MW only. `voltage_noise_pu` exists to measure how much a result depends on that. |
| Breaker counter | Counts openings | The log needs one key for each opening. |

## Calibration

The six tabled values match to the last digit (`tests/grid/calibration_test.cpp`). Two first
failures were instructive.

- The frequency at 2 s came out as 46.38 Hz, not 47.21 Hz. With no governors the first units pass
  47.5 Hz before 1.8 s, so their own protection trips them just before 2 s. The tabled value is for
  the swing model alone, which gives 47.21 Hz.
- With governors and the voltage effect, 47.5 Hz is passed at 2.04 s, against a stated "about
  2.2 s". A separate single-machine integration in Python gives 2.03 s at a mean coupling of 0.65
  and 2.07 s at 1 (and 0.85 to 0.88 s for 48.8 Hz), so the equations as written give about 2.05 s.
  Adding the 200 ms delay of unit protection gives 2.2 s. The plant was left alone; the test allows
  10% on these two approximate figures.
