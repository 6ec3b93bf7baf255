# Lowering generation in an island with a surplus

Code: `concentrator/islands/surplus_forecast` and `concentrator/decision/generation_cut`. [The manual](../docs/islands.md#over-frequency) has the rules.

## Problem

In the rig (636 `splits` scenarios with a network, from seed 703001000), the exporting island collapsed in 234, and passed 51 Hz in 48 more.

## Options

| Question | Options | Choice |
|---|---|---|
| What decides | Stages on frequency; a forecast from the surplus | The forecast. The surplus is known after 0.1 s, and a small island reaches 51 Hz within 0.3 s |
| Runback | Command the final amount; command 0 MW until the turbine nears it | The second. A steam turbine's lag is 6 to 8 s. The final amount is what outlasts a lost link |
| Which trips | The best subset; the smallest unit that suffices, else the largest | The second, which needs a few forecasts for each trip on any grid |
| Several concentrators | Trust equal frames; take turns | Turns of 0.1 s. Two different choices would both be obeyed |

Only the chosen options were built.

## Results

The exporting island in those scenarios, which guided the work:

| Every unit armed for | Collapses of 234 | Then within the limits | Over 51 Hz of 48 | Trips that no limit needed |
|---|---|---|---|---|
| `runback` | 184 | 17 | 11 | 0 |
| `trip` | 109 | 95 | 10 | 0 of 351 |

In the collapses that were read, one machine remains and its surplus is too large for any runback, or machines slip poles.

On fresh seeds from 703300000, with every unit armed to trip, 58 of 91 collapses were avoided, and 39 of those islands kept their limits. No trip was needless in 113 islands.
One island that slipped poles went from an excursion to a collapse.

| Runback leaves the governors | Trip at | Scenarios of 292 that keep every promise |
|---|---|---|
| Nothing | 50.9 Hz | 119 |
| 30% of their range | 50.9 Hz | 129 |
| 60% | 50.9 Hz | 118 |
| **30%** | **50.8 Hz** | **131** |

## Wrong guess

Running back the whole surplus looked exact. The governors have lowered their output too by then, so frequency swung below the steady band, and feeders opened in 24 islands with a surplus.
