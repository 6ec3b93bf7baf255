# A second trip or a fault just after a trip collapsed the grid

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** the `corner_cases` sweep (seeds 160010006, 260010029), and by a developer's directed families. A trip of 85 MW with a
shallow fault 44 ms later shed 197 MW, and the over-frequency collapsed the grid.

| Cause | Fix | Scenario |
|---|---|---|
| A jump is not detected within four samples of the previous one. Its samples entered the balance and refuted a correct trip, which was then sized at up to 567 MW | No refutation after a round that votes permitted, or once the flows show a further event | `second-trip-just-after-votes`, `fault-just-after-votes`, `fault-before-trip-is-sized` |
| A further trip that was detected late had its baseline inside its own jump | It is located from the baseline of the first trip | `two-trips-just-after-votes` |
| Several trips lower the voltage to 0.75 pu and relieve so much load that they passed for a fault | A close fit of three outputs confirms them. Accepting two broke `small-island-fault-with-trip` | `three-trips`, `scan-between-three-trips` |
| A phase jump that reads as over 4 Hz is blocked by relays, and concentrators lost those buses' angles | They keep the reading if its voltage is under 0.95 pu | `three-trips-with-large-phase-jump` |
| A scan between the trips refuted the last one, and removed the telemetry of all | Only a scan after the whole jump refutes | `scan-between-three-trips` |
| The emergency rule shed the load that an overvoltage adds for a second | Above 1.1 pu it adds only a safe surplus | |
| A trip and a fault fitted as two trips, with a balance of 81% of both | Two trips need 90%, or else take the balance | `fault-is-no-second-trip` |
| Telemetry of one of several trips confirmed all | It must show each, and a running unit is subtracted | |
| A fault among the openings fitted as a trip, and kept the unit's output after its clearing | A drifting size beside another step needs the course of frequency | `fault-among-openings-is-no-trip` |

The harness has the plant, one tracker and ideal relays. The table has seeds that guided no fix. It kept readings beyond 4 Hz
on both sides. On other seeds, discarding them as concentrators did raised the collapses of the last family from 9 to 30 of 109.

| Family | Count | Broken | Collapses |
|---|---|---|---|
| A large trip, and a second trip or loss within 0.12 s | 300 | 21 to 14 | 4 to 2 |
| A large trip, and a fault at another large station within 0.12 s | 400 | 19 to 11 | 6 to 1 |
| Three of the five largest units | 100 | 40 to 25 | 3 to 3 |
| The three largest at night | 87 | 87 to 85 | 17 to 8 |
| The same trip and fault on `examples/small-island` | 273 | 16 to 10 | 6 to 1 |
| `protection`, `relief`, `imitations`, and losses in faults | 800 | 5 to 5 | 0 to 0 |

On real processes, in one run each, `fault-just-after-votes`, `second-trip-just-after-votes` and `scan-between-three-trips` held.
`three-trips-with-large-phase-jump` shed 101% and did not collapse, but reached 51.24 Hz.

**Cost.** Another source that votes take for a unit is corrected by telemetry, about 1.3 s later. Two trips with a low balance are shed in two rounds.

**Open.**

- `three-trips-under-voltage-block`: the buses are under `undervoltage_pu` within four samples, and naming three units takes five to eight.
  No element may act on such samples. An ideal shed avoids the collapse after 0.26 s, and none does after 1 s.
- `fault-at-second-station`: the fault fits a trip there, and the balance includes it. Rejecting a step whose Mvar exceeds its MW, or a further
  source while a bus is under `undervoltage_pu`, changed no result.
- In most night cases the oracle also passes 48.8 Hz, because the shed raises the voltage to 1.3 pu or more.
