# Integrating the AC equations

## Problem

The plant and the signature builder share one model, and the builder needs 5,000 simulations of 0.5 s in a few core-seconds.

## Choices

- **Integrator.** Runge-Kutta needs two to four network solutions a step, and Adams-Bashforth is near its stability limit at 10 ms, with
  time constants of 14 ms. Neither was built. Each state's own decay is trapezoidal and the rest Adams-Bashforth, in a frame that turns with
  the centre of inertia. Against 0.5 ms steps, 20 ms after G01 trips, 10 ms steps err by 0.0018 pu and 5 ms steps by 0.0003 pu.
- **Network.** One sparse factorization is reused, with the loads' changes as currents. Eigen has no sparse solver for complex symmetric
  matrices that is copyable and allocation-free, so `SparseLu` serves the network, the frequency divider and the power flow.

The first run matched the calibration table within 1 mHz and 0.002 pu. `ac_benchmark`, on a shared AMD EPYC: a step takes 4.4 us with 40 buses,
44 us with 400, and 176 us with 1,440 buses and 504 units. A plant sample takes 44 us with 460 relays and 372 us with 10,000. Construction takes 50 us.

## Findings

- With `line_reactance_scale = 1.35` on top of the drawn 0.8 to 1.2, 22, 20 and 1 of 100 seeds at `peak`, `day` and `night` have a growing
  swing mode. None has at 1.0. The exciters have no stabilizers.
- One of 3,000 wide draws, with inverters, self-excited and reached NaN. A voltage of 2.5 pu is now a blackout.

## Readings of the specification

- The four dependences of load are drawn once for the grid. A draw for each bus would average out, and be easier.
- Local switching as a free random walk would reach 20% in a day, so a step that would pass 2% is reversed.
- Changes reach the dynamics on a 0.1 ms grid, never early, so thousands of breakers cost at most 200 steps a sample.

## A solution next to a corner

The built-in grid had no power flow for 14 of 300,000 seeds, so a sweep of 20,000 would usually have lost a scenario. I first suspected
the stall limit; raising it fixed none. In the three that were traced, the mismatch cycled between 1e-7 and 2e-6 pu. The Jacobian took the slope of
the Mvar curves from a finite difference of 1e-7 pu, which straddles a corner when the solution is that close to one. With the exact derivative,
600,000 of 600,000 converge.
