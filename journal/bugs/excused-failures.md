# The sweep excused failures that the oracle did not share

**Found by** an independent model reviewer of the judges, by reading.

**Symptom.** Any failure of the oracle excluded a run with any violation of promise 1: its `no_recovery` excused an
over-shed in another incident. An unstable grid excused false openings and the servers' promises, and collapses that
the oracle avoided. `is_passed()` ignored a collapse, and a relay with a sensor fault could open out of order.

**Cause.** `is_excluded` compared promises, not violations, and a collapse was a flag beside the violations.

**Fix.** A collapse is a violation. Amount and frequency violations carry their incident, and the oracle excuses only
the same kind there. Instability counts only if the run itself was swinging before its first loss, and excuses no
collapse. A known-failure scenario must now name its kind; before, any failure passed.

**Cost.** Rates of broken promises are higher than those measured under the old rule. Two verdict tests had added a
loss with no event, which is a collapse, so they now add the event.

**Tests.** `Oracle.ExcusesOnlyTheSameKindInTheSameIncident`, `Oracle.UnstableGridExcusesOnlyAmountsAndFrequencies`,
`VerdictTest.AllowsNoShedForSmallLoss`.

## The verdict's other excuses

A sensor fault no longer excuses a false opening, an early fallback, a missing arming or a skipped rank. The oracle also
tries 93 and 107% of the loss, and a cut of 93 or 100% that is completed to 107% after 2, 4, 6 or 8 s. The search is
finite, so its failure is no proof that no system could pass. `--checker` compared only the exit status, which hid a
disagreement in a run that both judges failed; it now compares each promise. These excuses stay:

| Excuse | Reason |
|---|---|
| A relay with a failed sensor misses its stage, or does not act alone | Both need the measurement that has failed |
| A `local_switching` event explains an operation | It is the crew's, not the system's |
| A breaker is unknown while no relay of its substation has samples | The contract requires that of a feeder that no relay can see |
| Limits follow `minimum_hz` and the like | The defaults are the contract's, and its scenarios cannot set them |
| A feeder that was open during a table's inputs is not armed | The contract arms only closed feeders |
| A later `set_price` to the old price clears an ignored one | The table then has the requested price |

`protection` seed 132 swings apart and opens feeders 32 s before its loss. The old rule excluded it; the sweep test now
lists it as a known collapse.

## Events that no profile drew

`events_extreme` draws them. Its first 100 scenarios, from seed 150000000, broke 19:

| Family | Broken | How |
|---|---|---|
| Generation returns after a fall that would pass 49.4 Hz | 10 of 21 | Over-frequency, and 3 collapses |
| A load step of 25 to 70 MW within 2 s after a loss | 5 of 23 | Over-frequency after a drop, which only the oracle foresees |
| 40 to 42 MW with no network | 4 of 18 | A cheap relay stays closed |
| An interruption, or a network outage, during the shed | 0 of 38 | |

## Scenarios that were changed after they failed

- `double-counting.toml` trips G06 again. The naive design sheds 172% of it, above the 150% that the test requires.
- `restarted-concentrator-second-loss.toml` keeps S04. With its original S01, the two sources' 190 MW make the plant
  unstable: the substations are 0.1 Hz apart 1.4 s before the first loss, and units trip before it. That version tests no
  concentrator, and `unstable-grid.toml` already shows the fault.

## Unit tests that were changed after they failed

An independent model reviewer ran the earlier versions again. These pass, and are restored: the load filter's 0.7% in a 3% dip, the model's
inertia sigma of 0.1, new models within 2 s of a trip, and twelve seeds of the inertia fit. These were wrong:

| Earlier version | Why it is wrong |
|---|---|
| The load filter holds through 10 s at 0.6 pu | A table's inputs must be measurements. It holds for `max_load_age`, which is tested |
| Every trip from 20 MW corrects the inertia | 3 of 12 are not measured, as for any trip under 5% of generation. Each that is measured must be within 5% |
| A fixed stage waits 5.5 s in a stall, and keeps its threshold at 0.2 Hz/s | Thresholds now rise 0.1 Hz/s after 2 s below the pickup. The new limits are as narrow |
| A stage at 48.7 Hz; a trip 100 ms after blocked samples | A compensated stage operates 0.2 Hz above its setting, and is restrained after a fault |
| The plant collapses within 5 s | On the AC plant two units outlast 5 s. The assertions are unchanged |
| A fleet with no network sizes a trip in a fault 1.9 s after every relay started | It sheds 112% of one unit. The contract excuses a relay for 2 s after a restart |
| Restore is accepted with a substation last read 5 s after an opening | A round can follow for 10 s. That case must now be refused, in its own test |

A cluster test repeated its shed after killing the supervisor. It now waits for the start beforehand, and sends it once. Sweeps send no price change while every server is down,
because no system could commit it.
