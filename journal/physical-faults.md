# Short circuits and islands in the plant

## Problem

Faults changed only the measurements, and the grid could not split. On an independent simulator, a resistive fault made the
scheme shed 408 MW with no loss, and 11 of 17 splits blacked out. The plant could show neither.

## Choices

- **Unbalanced faults** are shunts in the positive-sequence network. The grid files have no sequence data, so Z2 and Z0 both equal the
  subtransient impedance at the bus, from one solve when the fault starts. A fixed impedance would give a different sag at each bus.
  A three-sequence network was not built: relays measure only the positive sequence.
- **Line events rebuild the network,** with its elimination order. One matrix for all lines would have avoided that, but would have changed
  the rounding of every study with `[plant] open_lines`.
- **Each island has its own rotating reference.** In one reference, an island 2 Hz away turns against it, and the voltage predictor and
  the motors lose accuracy. When islands rejoin, the phasors of one are turned into the other's reference.
- **A dead island** keeps its buses, with a shunt that makes the matrices regular. Its motors coast down, and restart when a line closes.
- **The import** is the flow before the lines opened, and before a fault that was on: a flow during a fault says nothing of the deficit.
  The record also has the island's power balance, which is free of swings and is all that a simulator can give.

## Stalled motors made the integrator unstable

A motor's EMF turns at the slip frequency, 1.6 rad in a step at standstill, and Adams-Bashforth is unstable above about 0.9 rad.

| Trapezoidal rule for | Result |
|---|---|
| The slip beyond 0.2 | Stable, but 8 of 48 existing scenarios changed |
| The turn beyond 0.8 rad a step | Sustained faults and restarts diverged: the explicit part is unstable once the implicit part is large |
| **The whole turn, once it passes 0.8 rad** | Stable. 3 of the 48 changed, each with a voltage collapse |

With this rule switched off, those three are equal to the earlier plant's bit for bit, as the other 45 are with it.

## Checks

Unit tests compare with closed forms: the voltages 0, 1/3, 1/2 and 2/3 that bolted faults leave (within 0.002 pu), the free acceleration
of a machine behind a bolted fault (0.5%), and each island's swing equation.

ANDES 1.10, at `peak`, over 1 s. The table has the largest differences at any bus.

| Events | mHz | pu | Degrees |
|---|---|---|---|
| Bolted faults of 100 ms at 40 buses, ten of each kind | 0.83 | 0.0020 | 0.20 |
| 43 line trips, two of which leave a dead bus | 0.52 | 0.0011 | 0.14 |
| 23 splits | 3.4 | 0.0023 | 0.60 |

Both programs get the sequence impedances from the same assumption, so this does not check that assumption.
ANDES solves power equations in polar form, which are singular at 0 pu. Each event therefore starts from a linear solution, and a dead
bus is held at a voltage that is not reported. That does not carry it through a pole slip: after L02 trips it reports a blackout, and
after L03 its angles are meaningless. Pole slips in the plant are checked only against its own shorter steps.
