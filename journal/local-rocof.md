# Tuning the RoCoF baseline

**Problem.** It read RoCoF once at 160 ms, when voltage relief hides up to two thirds of a loss, and again each 1.5 s. Median relief was 7,991 ms,
and 141 of 496 `relief` scenarios had a false opening. That is no fair comparison.

On the plant alone with an exact table, 60 `relief` scenarios, and half of each further reading every 0.5 s:

| Pickup, Hz | Window, samples | Gain | Voltage exponent | Median relief, ms | Mean error |
|---|---|---|---|---|---|
| 49.8 | 8 | 1 | 0 | 2,303 | 9.7% |
| 49.8 | 8 | 0.9 | 1 | never | 15.4% |
| 49.7 | 10 | 0.95 | 0.6 | 1,256 | 8.2% |
| 49.5 | 18 | 0.9 | 1 | 1,572 | 8.6% |

The voltage term alone made it worse, probably because the overvoltage after the first shed then cancels the top-ups. A random search of 72 settings, on relief
and error together, converged near 49.7 Hz, 8 samples, gains of 0.95 and 0.7, an exponent of 0.7 and a reading every 360 ms.

In full studies of 300 seeds from 73000000, median relief is 735 ms and the mean error 8.1%. 70% are within 10%, and none has a false opening. All break the order.

The baseline stays in the relay. `zomara run` must offer it, and the relay's program may not link `sim`.
