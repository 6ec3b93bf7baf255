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
which the tables below explain. Both comparisons predate the audit.

## Audit against the promises

Agreement with that checker had become the goal, so the verdict had copied its excuses too. Each check was
then read against the text of its promise.

### Where the checker excuses more than the promise

The verdict now follows the promise.

| Promise | The checker | The verdict |
|---|---|---|
| Restore is accepted once its conditions hold | Excuses any refusal within 7 s of a server fault, or after an accepted restore | Excuses a server fault only outside the budget, apart from the exception below |
| An accepted restore starts | Any breaker operation counts, even an opening | A closing, unless a concurrent manual shed cancelled the restore |
| One server of each role may fail | Two faults in one interval exceed the budget | Only if they overlap, counting 2 s to rejoin |
| A table every 2 s, or 5 s across a failure | Rounds a gap down to 0.1 s; allows 5 s until 5 s after a fault has ended | Exact; until 2 s after |
| Every healthy feeder is armed | Excuses `silent` at a failover, and any row whose own load is 0 | Excuses a zero load only if a `load_ramp` selected that feeder |
| A price takes effect in 35 s | Looks for the latest price on any feeder, at the table's commit | Every price on every selected feeder, at the incident |
| Order | Skips a whole incident if the wide area fails up to 1 s after its last loss | Checks the openings before that failure |
| An unreachable substation is unknown | One fault must cover the view's 2 s | Consecutive faults are one outage |
| A view agrees with the breakers | A position may be 2 s old whatever the view's `as_of_s` | No older than `as_of_s` |
| Operator openings need a request | Any `manual_shed`, even a later one | An earlier one |

The guess was that this would expose many failures. It exposed one in 300 `faults` scenarios (a repeated
restore refused with `restore_in_progress`), none in 275 `scripted`, and none in 198 records from separate
machines.

### Where the checker demands more than the promise

| Case | Why the verdict passes it |
|---|---|
| A breaker closes and opens again within 2 s, and a view shows it closed | It was closed at `as_of_s` or later. The checker compares only the two ends of the 2 s |
| Two `set_price` events have the same time | They apply in file order. The checker expects the first to win |
| A substation that loses only inbound traffic is shown as known | Its reports arrive. Positions are still checked |
| A relay with an injected sensor fault opens its own breaker | It counts as faulty for order |
| A `local_switching` event moves a breaker | It justifies the operations of its own feeders |

The last three concern events that only this project's scenario format has. Frequency limits also come from
the scenario's settings and are not fixed at those of a 50 Hz grid.

### What both still excuse

- **A restore that can close nothing**, because each open feeder had a fault or had been reclosed, or a
  concurrent manual shed cancelled it. [No system can start most of these](restore.md). The refusal is reported as
  `no_operable_breaker` only if no server had failed and no earlier restore was accepted. Reporting all of them
  would flag about 0.6% of `faults` scenarios (125 of 19,353) and hide every other failure.
- **Measurement margins.** The steady band has 0.01 Hz either way. A restore may be accepted 0.2 s early and
  refused until 3 s late. A reclosed feeder has 3 s to be armed, and a node 2 s to rejoin.
- **What the record lacks.** It cannot show a sync before a report; `CrashTest` does.
- **A cut-off relay's duty to open** is checked for an incident's first loss only, and only if the relay was cut
  off under 24 s before it and at least 10 s after any earlier breaker operation.

## The net deficit, 60 Hz and the AC plant

The contract gained the net deficit, scaled limits, one-way isolation and a cut-off relay's own table. The verdict
follows the independent checker on each. The checker now also accepts the first three cases under "demands more".
Every stricter check above stayed, because each quotes its promise.

| Comparison | Runs | Result |
|---|---|---|
| `sweep --checker`, `protection`, linear plant | 40, all passing | Same exit status |
| The five field scenarios, linear plant | 5, all failing | Same first violation |
| `events_faults`, `corner_cases`, `faults`, `quiet` and 60 Hz `protection`, AC plant, baseline schemes | 167, of which 65 pass; 10 kinds of violation | Same result for each promise |

The baselines were used because the old adaptive decision failed five scenarios in six on the AC plant, and equal exit
statuses then say little.

### Contradictions

| Case | Contract | Checker | Verdict |
|---|---|---|---|
| Load drops and returns, and the rebound passes 49.82 Hz | Opens nothing | Excuses any opening below 49.82 Hz | A false opening, unless a loss, a ramp, a closing or added load came first |
| `no_headroom`, and the amount restored | As much as generation carries | Not checked | Checked: see below |
| A substation without supply during a loss | It opens nothing, yet order excuses only listed faults | An inversion | The same. No system can keep both, so no profile draws the overlap |
| A ramp made of steps under 10 MW | Judged on their sum, yet each may shed nothing | No under-shed; frequency binds | The same |
| Inverters return, but shedding nothing would pass 49.4 Hz | Over-frequency is not ruled out | Applies 51 Hz anyway | The same. Profiles size the event for at most 0.55 Hz with no governor |

### Restores

The first idea was to derive headroom from the scenario. That needs the plant's load scaling, line losses and ramps a second
time, so the plant now records `capacity_mw` and `headroom_mw`. The contract gives no reserve, so the check uses the documented
5% and pickup of 1.3, with 1% of capacity either way. In eight trips with long restores, six stopped with 5.1 to 5.4% unused and
two closed everything; none was flagged.

### The oracle

It used to read feeder MW from samples near 1 pu and had its own frequency test. Voltage gain errors end the first, and the second
knew nothing of fallback limits. It now reads true MW and is judged by `check_shed`.

| Oracle alone | Fails |
|---|---|
| `protection`, built-in grid | 1 of 300 |
| `protection`, small island | 3 of 100 |
| `protection`, six imported 60 Hz grids of 190 to 6,300 MW | 2 of 360 |
| `events` | 3 of 330, all by late recovery |
| `corner_cases`: three trips at night; beyond capacity | 22 of 22; 6 of 21 |
| `line_outage` | 11 of 100 |

The guess for `line_outage` was that the trip split the machines. In 5 of the 9 failures among the first 60 seeds, the grid
is unstable with no event at all. Its swings would open feeders before the loss, which was never excluded. Testing each draw would
cost about 40 ms and hide the rate, so only a failed run is tested, and reported as `unstable_grid`.

## A second comparison with the independent checker

447 records, 365 of them broken, chosen by kind of failure from `protection`, `faults`, `blackout`, `events_faults` and `corner_cases`, were compared promise by promise. They disagree twice,
and ours is stricter both times: load that dropped and returned opened feeders under 49.82 Hz, and a `set_price` was ignored although the checker passed it.

| Finding | Cause | Change |
|---|---|---|
| `healthy_unknown` in `quiet` | No relay of the substation received samples, which carry the breaker positions. The contract says that a feeder that no reachable relay can see is shown as unknown | The verdict accepts that case only. Invalid samples, or one relay with samples, excuse nothing |
| `ignored_price`, 3 of 9,741 | Every server was down at the request, or 0.4 s after it. The budget allows one of each role | The profile moves such a request after the outage. The verdict is unchanged |
| `not_armed`, 1 of 9,741 | A returning relay was `silent` for one table, which came 9 s later after an outage. Relays now act on a silent row, so the rule protected nothing | The rule is deleted |
| Units trip before any event, and the run is not excluded | The run's plant starts 3 to 5 s before the oracle's, so the oracle passed, and the grid was never tested | It is also tested if the record swings before its first loss. The contract promises nothing without a steady grid |
| `early_fallback`, 21 runs | A unit tripped on its own protection in each. In the one traced, substations were 1.7 Hz apart, so a bus's measured frequency was not its true one | None |
