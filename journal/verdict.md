# The verdict

## Problem

A sweep judges 20,000 runs, and a 10,000-relay run opens over 2,000 breakers. The verdict has to work on
the record in memory, and must not be more lenient than an independent check of the record's files.

## Comparison with an independent checker

Passing runs say little about strictness, so 90 generated scenarios (30 each of the `protection`,
`faults` and `blackout` profiles) were each judged as they ran and with 4, 8 and 12 random corruptions:
moved openings, changed modes and MW, dropped tables, views and faults, added server faults, shifted
frequency and inverted responses. On all 360 records, the number of violations of each promise equalled
that of a separately written checker in Python. The records produced 25 kinds of violation.
`verdict_test` has a failing record for every kind.

A later comparison used 358 uncorrupted records: 310 `scripted` and 48 from seven other profiles, of which nine
broke a promise. The counts were equal on 356. The other two had a substation that lost only inbound traffic,
which is the third difference below.

## Deliberate differences

Three concern events that only this project's scenario format has:

- A relay with an injected sensor fault may open its own breaker, and counts as faulty for order.
- A `local_switching` event justifies its own opening or closing.
- A relay that loses only inbound traffic is reachable. Sweeps first reported such substations as wrongly
  shown known, but their reports do arrive and the positions were right. Positions are still checked.

Frequency limits come from the scenario's settings and are not fixed at those of a 50 Hz grid.
