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

## Grids that swing apart with no event

Six generated scenarios lost units to their own protection, four before any event and two (G13 first) just after a loss. I expected two causes.
With every event removed, all six trip units 5 to 18 s after the start. Each has 125 to 245 MW of later `generation_loss` sources, which produce
from the start, near G01 and G02. Bus angles then span 51 to 64 degrees, and the slowest mode grows.

The table has G01's swing after a pulse of 0.05 MW. For the last two columns, the drawn machine, line and load values were written into the grid, and
both simulators used typical voltage and frequency dependences.

| Scenario | Mode, Hz | Growth, 1/s | With 0.2 ms steps | Without the sources | Built-in, matched | ANDES, matched |
|---|---|---|---|---|---|---|
| `protection` 2193 | 0.35 | 0.897 | 0.896 | -0.45 | 0.968 | 0.967 |
| `protection` 4003 | 0.59 | 0.331 | 0.331 | -0.34 | 0.364 | 0.367 |
| `protection` 4592 | 0.48 | 0.835 | 0.834 | -0.16 | 0.758 | 0.758 |
| `relief` 457 | 0.40 | 1.005 | 1.005 | -0.21 | 1.007 | 1.006 |
| `relief` 70002325 | 0.56 | 0.838 | 0.837 | -0.06 | 0.884 | 0.883 |
| `relief` 70004192 | 0.54 | 0.731 | 0.730 | -0.16 | 0.728 | 0.727 |

So this is physics: exciters with no stabilizers on a heavily loaded corridor. The oracle's exact shed survived all six, which is why none was excluded.
But its plant started at time 0, whereas a study's runs for about 4 s while the fleet arms, and the swing grows up to 50-fold meanwhile.

## A start past the nose

`protection` seed 2 on the IEEE 57-bus case was at 59.27 Hz at time 0. This one was a defect. A 241 MW source at a weak bus, with the capacitors that the
power flow adds, is on the lower branch of its power-voltage curve although the voltage is 0.94 pu. The fixed-point iteration diverges from such a solution,
and reached 0.45 pu within a tenth of a second. ANDES, which uses Newton's method, stays there.

| Option | Result |
|---|---|
| Refuse the scenario | Not built. A real inverter could not run there, but the stated model can, and another simulator does |
| Newton's method at every step | Not built. After a large disturbance it may converge to a lower branch that the grid was never on |
| Newton's method while a grid that starts on the lower branch stays there | Kept. The case's mode decays at 0.746/s, against 0.744/s in ANDES |
