# Inertia on the AC grid

## Problem

The old fit modelled the linear plant's phase jump and voltage dip, which no longer exist. On the AC grid the load hides up to two
thirds of a loss, motors hold up to a fifth as much energy as the machines, and the mean bus frequency is not the centre of inertia's.

## Options

- A plain energy balance needs the line losses and the swings, which nobody measures. Not built.
- Gauss-Newton on the AC model has about 300 parameters. Not built.
- Chosen: an energy balance from measured feeder MW, with the rest treated as correlated noise whose covariance comes from simulations.

## Steps

Trips of 60 MW or more on the built-in grid, seeds from 1,000. Rows are cumulative. The noise constants were chosen on these seeds.

| Change | Median error | Within 5% |
|---|---|---|
| 96 simulations, 1.2 s | 4.1% | 46 of 80 |
| Simulations vary each opening's time within its sample | 1.8% | 70 of 80 |
| The remainder is regressed on inertia; 144 simulations | 1.8% | 73 of 80 |
| The same 144 in two passes (with inverters: 2.5% to 1.4%) | 1.4% | 74 of 80 |
| A 2 s window (20 to 60 MW: 48 to 61 of 80) | 1.2% | 74 of 80 |

Without the voltage channel, the second row had 60 of 80. These gained little or nothing: 300 simulations, a 3 s window, a longer steady
window, load as a third channel, and refitting the trip time in the second pass (kept). Small trips are limited by their time:
1 ms is about 2% of inertia.

With inverters the fit was 2 to 3% low. I first blamed the ensemble's width, and added 2% to the stated sigma. That was wrong: narrower ranges
and lossless reports changed nothing, and true shed MW removed the bias. The relay's load filter had followed the motors' inertial power down,
so the log understated the shed. It now holds while frequency moves. On seeds from 90,000,001 that took the inverter grid from 407 to 460 of 500
within 5%; those seeds were therefore run twice. A smaller bias (median 1.0% to 0.7%) came from open feeders' frozen averages in the concentrator.

The 28 unmeasured inverter trips were not inspected. On the tuning seeds all such trips were of G01 at night, and most went on to trip more units.

A fit costs about 0.2 core-seconds, so only the leader runs it, one simulation for each timer call.
