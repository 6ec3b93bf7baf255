# The concentrators' measured decision

Code: `src/concentrator/{facts,estimation,decision}`, selected by `[system] measured_decision`.

## The problem

The older decision inferred every loss from bus voltages, trusted that fit in open loop, and needed a leader whose peers agreed on
who was absent. It grew to 7,700 lines, and p99 relief rose to 2 s. With unit meters and feeder readings, nearly every term of the
power balance is measured.

## The design

1. **Facts.** A concentrator merges its relays' reports into one reading for each substation and sample, and forwards readings
   and meters to its peers. Each has the whole grid and runs the same code, so there is no leader, membership or histogram. Rounds
   are prefixes of one ranking, so their union is the longest, which is within its own issuer's bound. One that has had a gap only
   passes on the rounds of a peer that has not. After a loss's first round they take turns, because exclusions do not merge that way.
2. **Balance.** Units, less feeders, less line losses of a DC power flow, is a *level* that only unmetered power moves. A Kalman
   filter fits its jumps and the unknown R/X. A unit with no believable meter is a playback model, in the same equation.
3. **Trips.** A meter's status needs the flows at its bus, by the relays' angles, as a second signal. In a fault it needs the fall
   of frequency, or the balance after the clearing.
4. **Other losses.** A jump is shed at its third sample if the flows show it at one bus with no Mvar, the modelled rotors took it
   up, and **the level before it shows that much unmetered generation.** That last test rejects resistive faults, which otherwise
   look exactly like the loss of a source. Anything in or after a fault waits for 1.64 s, or until frequency cannot.
5. **One limit.** `select_rank` keeps what is open or may open within 109% of a lower bound.
6. **Silent relays.** Their load is *reserved* for as long as the [cut-off contract](../src/model/signatures/cut_off_contract.hpp) lets them
   open, and then replaced.
7. **Closed loop.** Unread openings are a surplus in the level. What frequency still needs is the swing equation's imbalance, less the
   openings that its window has not yet seen.

## Method

`tests/concentrator/decision/fleet_rig.hpp` closes the loop with ideal relays and no network, at 0.2 core-seconds a scenario against
2.5 for a study. Counts marked *rig* come from it, on seeds from 3000, and omit failures that the oracle shares. They are tuning
figures. In the rig a cut-off relay never opens. *Full* wiring has unit meters and backup trip, and *basic* has neither.
A name in lower case is a scenario file. Where a row names one, its figure is that one case, before and after the one change.

`cut_invariant_test.cpp` drives the ledger, the reservation, `select_rank` and the merged rounds of several concentrators with random failures.
It checks that what is open or may open stays within the tolerance of the lower bound, and held for 10,000 cases.

## What each change gained

### The estimate

| Change | Before | After |
|---|---|---|
| First version, with meters, the older relay logic and no backup trip | | 36 of 281 scenario files failed; unit relief p50 149 ms |
| Backup trip | Unit p50 149 ms | 100 ms |
| A unit's model error follows its swing three samples late | A trip inside four silent substations was never detected: the error grew as fast as the step | Relief in 157 ms |
| Line losses use the likeliest bus of a source, even if it is not located | 170 MW at a weak bus read as 98 to 127 | Within 10% |
| The swing equation uses the lower of playback and bus frequency, with measured load relief, and only after the last step | 210 MW for 156; rig `imitations` and `events` 10 of 160 in studies | 3 of 200 in the rig |
| Silent load that is too large for relief is not replaced in advance | 111 to 118% with the cheapest relays cut off | Held |
| A meter is checked against its model only while no fault has upset the model | Healthy meters were rejected after bolted faults; 4 false openings in 484 | 0 of those |
| Steps within 1.64 s of a clearing need a fall of frequency | A line trip's change of losses, 11 to 22 MW, was shed | None |
| The supply test allows for a source's own line losses | A second loss of 104 MW read as load, and took 6.1 s | Rig `relief_second` p99 157 ms |

### Silent relays

With no backup trip, a silent relay may have crashed, or may open by itself. To wait costs the nadir, and to replace it risks an over-shed.

| Change | Before | After |
|---|---|---|
| A reservation lasts as the contract says: 1.16 s for a first clear loss, 1.88 s after a fault or an earlier loss, and 2.26 s if a large block is seen to run. No tolerance is spent on a running block | `cut-off-relays-second-trip` 116%, `two-trips-with-cheapest-cut-off` 123%, `second-trip-just-after-shed` 129% | Held |
| A large, readable block of which no relay has opened by 0.7 s has crashed | Basic `relief_cheapest` unit p50 1,251 ms | 807 ms |
| Silent load is reserved for a small loss too | 28 MW for 18.8 | Held |
| Near the minimum, the bound narrows from 2.5 standard deviations to 1, nothing is postponed, and late relays are replaced | `held-loss-with-cheapest-cut-off` 48.75 Hz, `relays-crash-during-hold` 48.34 Hz | Held |
| Late relays with under 3% of the loss stay in the round even then | With 5% packet loss, one was skipped, which broke the order | No inversion |
| Concentrators take turns after the first round | Rounds with different exclusions added up: `cut-off-relays-see-small-loss` 129% | Held |
| A relay follows a round for a named unit if the summary shows the same surplus as its own bus | After a drop of load, some refused it: 3 inversions in 144 `events_faults` | None of those |

### The ledger and the frames

| Change | Before | After |
|---|---|---|
| A breaker is stuck only after the command's arrival plus its opening time | Late relays were replaced and opened too: `overloaded-relay-hosts` collapsed | Held |
| A round also steps over as much load as a run of stuck breakers has shown | `servers-fail-at-stuck-block` 90.0% | 100% |
| An opening still counts after a local reclosing | `trip-after-local-reclosing` failed | Held |
| A commanded feeder whose substation then falls silent counts as open | Some `substations` seeds broke | Those held |
| An unread surplus is placed at the unread buses, and is no jump | `cheapest-substations-cut-off` measured 40.5 MW of 48.7 | 45.7 MW |
| A deficit among unread openings corrects their tabled load, and is no loss | `load-ramps-down-on-cut-off-relays` and `exporting-feeders-reconnect-at-trip` failed | Held |
| What a relay reveals when it is heard again fades into the level over 60 s | It was a step, and changed the deficit | No step |

### What frequency needs

| Change | Before | After |
|---|---|---|
| After a fault, the imbalance must exceed the error of the fault's own step | 9 false openings after resistive faults | 2 |
| An emergency leaves at most the safe surplus | Over-frequency after three trips | Held with full wiring; 51.07 Hz with basic |
| A recovery may open a part now and the rest after the governors' crest | `swing-after-returned-generation` left the steady band | Held |
| If the mean voltage is under 0.88 pu and at a new low 0.56 to 3.5 s after a step, the load that it relieves is shed | 2 collapses in about 800 rig `relief_second` | 2 over-sheds |
| A feeder beyond the tolerance opens if a top-up is needed and its surplus is safe | A 63 MW feeder blocked the whole cut for a 48 MW trip | 63 MW, and frequency recovers |

## Wrong guesses and failures

- **A size as the difference of levels** before two steps included the drift between them. With no meters, telemetry's lag is such a
  drift, and turned 26 MW into 21. A size is now the jump alone.
- **Counting only significant steps** biased sums: +10 MW was dropped and the -10 MW that undid it was kept.
- **A concentrator that deferred to a peer sent no summaries.** Its relays then counted as silent at the peer, were replaced, and
  opened too: 339 MW for 281.
- **The swing equation as an independent rule** caused most early over-sheds. It is useful only for what the balance cannot see.
- **Playback after a fault is useless.** A sag's phase jump drives every model, and the errors add up: 480 MW for a loss of 68.
  Treating each rotor as rigid on its bus for that time halved the failures with no meters (rig `protection` 31 to 15 of 400).
- **A top-up that waited for the last opening to settle** was too late, and one that did not wait shed twice: 180%. It now subtracts every
  opening that its window has not seen, its peers' too.
- **A bound from the lowest recent estimate** (mean plus one deviation, over 600 ms) was slower, and broke the same 26 of 737 basic rig scenarios.
- **To shed the whole tolerance when no forecast recovers** opened 38 MW too early on ramps.
- **The governors' response as an earlier imbalance** is right only for a ramp. After a fault or a return of load it gave 131% and 115%.
- **The voltage rule misfired twice.** First on the exciters' decaying oscillation, so it needs a new low. Then on one that grew for 9 s, where it
  added 95 MW to an exact shed, so it ends 3.5 s after a step. Half of the relieved load, or only the tolerance, prevented neither collapse.
- **A shed for a voltage that sinks after generation has returned** was tried at three thresholds and two amounts. It prevented one of two
  collapses at one of those settings, so it was dropped.
- **To credit half of the connected load in the first round's forecast of the nadir** did not stop the replacement in
  `cut-off-relays-replaced-after-fault`, and was dropped. That forecast is cautious: the true nadir was 49.24 Hz, with 142% shed.

## Results

Whole studies on seeds from 90000, which no tuning used. The samples are small, so the last figure of each relief time is the slowest one seen.

| Profile | Full: broken | Unit relief, median and slowest | Basic: broken | Unit relief, median |
|---|---|---|---|---|
| `relief` | 1 of 40 | 99 and 111 ms | 0 of 30 | 189 ms |
| `relief_second` | 1 of 40 | 103 and 118 ms | 1 of 30 | 183 ms |
| `relief_cheapest` | 0 of 30 | 103 and 110 ms | 0 of 20 | 806 ms |
| `relief_pause` | 0 of 30 | 102 and 109 ms | not run | |
| `relief_servers` | 0 of 30 | 107 and 114 ms | not run | |
| `substations` | 1 of 30 | 212 and 283 ms | 0 of 30 | 238 ms |
| `stress` | 1 of 30 | | 0 of 30 | |
| `corner_cases` | 0 of 20 | | 1 of 20 | |

With full wiring, the other losses of the five `relief` profiles took at most 159 ms, except the broken one at 765 ms. The five broken seeds:

- `relief` 90031: a loss of 149 MW raises the mean voltage to 1.23 pu and shows as no step, so only the swing equation sheds, and 148%.
- `relief_second` 90028, with both wirings: the grid swings apart before its first event.
- `substations` 90025: 87% of a loss inside four paused substations.
- `stress` 90015: a unit that is starting trips in a sag, and is sized at 12.6 MW for 16.
- `corner_cases` 90007: a cut-off relay stays closed.

## Limits of the method

- A purely resistive fault that draws less than the unmetered generation, and over 27 MW, passes for its loss if it is [near that generation](decision-errors.md#a-resistive-fault-and-a-lost-source).
- Load that no relay measures lowers the apparent unmetered generation. A loss with no unit then waits for frequency.
- A unit whose output falls while its breaker stays closed is shed only as frequency needs it.
- Each sample refits up to 4.6 s of equations, and a changed explanation solves the power flow again for all of them. That is
  cheap at 40 buses and has not been measured at 2,000.
- If over 110 MW stops in a deep fault and returns, nothing is shed, and the exciters' swing can collapse the voltage: 2 of 150 rig `events_faults`.
- A loss inside several silent substations can be sized wrongly, because neither its flows nor their openings are measured.
- With no backup trip, crashed relays hold their reservation for 1.9 s after a fault, which can leave too little margin for a second trip.
  To end it once frequency passes the level at which relays act would gain about 0.2 s, and was not tried.
- A round that steps over stuck breakers uses the whole tolerance, so one of them that then opens passes it: 19.2 MW for 16.
- A ramp of many small losses, or a held loss that cut-off relays shed first, can end at 110 to 111%.
- Reports that are over 1 s late enter no frame, so with every relay that late no round comes in time.
- The decision with no meters has [its own entry](unmetered-decision.md), as have [islands](rounds-for-each-island.md).

## A series of small steps counts by its sum

Steps 100 ms apart have a standard error of 3 MW each, so a third of a ramp's 8 MW steps were dropped as insignificant, and 74% was shed.
Three or more close losses now count if their sum is significant. That restored `ramp-needs-recovery-shed`. In 200 fresh rig scenarios of
`events` and `imitations` with no meters, the same 4 broke and no relief quantile moved.

## Late relays are replaced only if the rest of the cut is too little

At a trip's first round, the forecast of frequency counted no shed, since none had been ordered. In a long fault it was then 0.09 Hz short of its margin, so
73 MW of late relays were replaced, and opened too: 142%, and 51.8 Hz. The forecast for that choice now counts the load that the round opens anyway.
The same study sheds 108%, with a nadir of 49.13 Hz against 49.24. My first guess was the reservation of silent relays, and changed nothing: these were late, not yet silent.
