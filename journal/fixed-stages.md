# Fixed stages

**Problem.** Stages must start below 48.8 Hz, yet keep the whole fleet between 48.0 and 51.5 Hz. At
night frequency falls 2 Hz/s, and a stage needs about 150 ms with the delay that rides through a phase jump.

Each row is 216 unit trips on the plant alone, at all three dispatches, most with 46 relays dead,
the cheapest in some. There are 25 stages from 48.78 Hz, and stage n lies n (a + b n) lower.

| Load in stages | a | b | Lowest | Highest |
|---|---|---|---|---|
| 44% | 0.02 | 0 | 48.04 | 51.54 |
| 44% | 0.008 | 0.0008 | 47.93 | 50.99 |
| 47% | 0.02 | 0 | 48.16 | 51.45 |
| 47% | 0.012 | 0.0004 | 48.13 | 50.98 |
| 50% | 0.02 | 0 | 48.21 | 51.00 |
| 50% | 0.004 | 0.001 | 48.09 | 51.20 |
| **50%** | **0.01** | **0.0005** | **48.18** | **50.99** |

Even steps at 50% look as good here, but reached 51.57 Hz in an earlier set of 72 trips. Only a fast
fall reaches the last stages, and it overshoots most, so they are farther apart.

The `fixed_stages` baseline is free to start higher. It starts at 49.2 Hz, the fastest setting that
is as accurate as any.

| First stage | Shed within 10%, of 216 | Range | Median relief |
|---|---|---|---|
| 49.0 Hz | 143 | 48.56 to 50.89 Hz | 1.02 s |
| **49.2 Hz** | **142** | **48.72 to 51.00 Hz** | **0.84 s** |
| 49.4 Hz | 105 | 48.87 to 51.36 Hz | 0.67 s |
| 49.6 Hz | 28 | 49.02 to 51.58 Hz | 0.51 s |

**A timer that reset too readily.** It reset at any sample above its threshold. While other stages open,
their phase shifts raise the reading by about 0.05 Hz, so in 2 of 100 runs with long outages a relay stayed
closed although true frequency was below its stage. The timer now pauses within 0.1 Hz above the threshold.
Both runs then held, as did 72 further trips on fixed stages. The tables above predate this change.

**Stages for a further loss.** An adaptive cut opens the feeders of the upper stages. When the tables then expired and a second loss
took the sum to 270 of about 450 MW, the rest of the 50% was too little, and the grid collapsed. With 13 more stages of the same series, to 76%,
its nadir is 48.04 Hz. The first 25 are unchanged.

**A burst of line faults.** Phase jumps in consecutive samples kept one reading low for the four samples of the delay, and 16 feeders opened
with no loss. A stage now also needs a copy of the reading, limited to 8 Hz/s, to be below its threshold. That delays no real fall.

## On the AC plant

With the spacing above, the baseline passed 51.5 Hz in 126 of 505 `relief` scenarios, and collapsed in 55. Seeds 1 to 60:

| First stage | Step, growth | Range, Hz | Mean shed error |
|---|---|---|---|
| 49.2 Hz | 0.03, 0.0005 | 48.49 to 50.92 | 9% |
| 49.2 Hz | 0.045, 0 | 48.40 to 50.58 | 13% |
| 49.2 Hz | 0.06, 0 | 48.28 to 50.32 | 22% |
| 48.78 Hz | 0.01, 0.0005 | 48.30 to 51.43 | 15% |
| 48.78 Hz | 0.025, 0.0005 | 48.15 to 50.58 | 15% |
| 48.78 Hz | 0.035, 0 | 48.11 to 50.56 | 18% |
| 48.78 Hz | 0.045, 0 | 48.04 to 50.38 | 25% |
| 48.78 Hz | 0.055, 0 | 47.96 to 50.23 | 30% |

The baseline now uses 0.0333 and 0.00027. On new seeds it leaves 48.0 to 51.5 Hz in 2 of 560 `relief` scenarios, and breaks
a promise in 13 of 840 `protection` ones. Steps of 0.025 Hz for the backstop turned `stuck-relays-crash.toml`, three losses
of 277 MW, from a 47.7 Hz nadir into a collapse, so the backstop is unchanged.

Alone, the backstop passed 51.5 Hz in 28 of 400 new `relief` scenarios (`--scheme fixed_stages --set minimum_hz=48.17`, with its
spacing). Steps of 0.018, 0.022 and 0.025 Hz gave 6, 10 and 5 of 160, and each collapsed that scenario file. Spacing is not the fix.
