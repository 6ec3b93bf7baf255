# Rare failures: their causes, their fixes and what remains

Superseded by the [measured decision](measured-decision.md): the code that this entry describes is [deleted](old-decision-removal.md).

22 scenarios broke a promise at commit `b156ca3`: 8 from held-out sweeps (seeds of 8 digits) and 14 from the
last tuning sweep. At that commit, `zomara sweep --profile PROFILE --seed SEED --print-scenario` prints one;
`scripted` has drawn differently since. Times in ms count from the onset.

At `51ce9e3` all 22 files pass our verdict, and 21 pass an independent checker. Most were races that any change of
timing can hide, so each also ran as five variants, with a new seed and faults moved by up to 60 ms. By that checker,
46 of the 110 broke before the fixes and 6 after. All 6 have a flagged view, and one of them also over-sheds.
These seeds guided the fixes, so they do not measure a rate. [docs/performance.md](../docs/performance.md) does.

## Held-out seeds

| Profile and seed | What broke | Cause at `b156ca3` | At `51ce9e3` |
|---|---|---|---|
| `faults` 21280170 | A restore is refused as `frequency_not_steady` | 20 s earlier, a manual shed opened a feeder whose relay was isolated outbound. Only a neighbour can log that opening, with no cause, and `add_last_opening` counts an unknown cause as automatic. It holds without that isolation, and breaks with no other fault. | Holds: an ordered opening with no logged cause is presumed manual ([command-races](command-races.md)). |
| `faults` 21310438 | A breaker closes with no restore sent after its opening | A failover delayed a manual shed (sent at 32.4 s) and a restore (33.8 s). The shed opened F010 at about 35 s. `make_restore` takes the feeders that are open when it runs, not when the request was sent, so it included F010. | Holds: a command carries its time of issue ([command-races](command-races.md)). |
| `faults` 21450145 | 50.8 MW shed for 45.0 | 23 stuck breakers kept the cut short, so the common reach of inbound-isolated relays grew to 141% of the deficit and opened 7.1 MW at 740 ms, during a top-up. Rounds may reach 150%, but `LocalRounds::get_uncertain_range` ends at 125%. | Holds: a probe with known time slots replaced the first rounds ([local-rounds](local-rounds.md)). Only widening the range had left 1 of 5 variants broken. |
| `protection` 20430446 | Order: rank 47 before 45 | Two outbound-isolated relays at 84% of the deficit opened at 120 ms, which the unconditional cut allows up to 87%. Connected relays stop at 72% until openings calibrate them, and with 20 ms of delay followed about 140 ms later. | Holds: a cut-off relay now takes its last step at 180 ms ([cut-off-relays](cut-off-relays.md)), and the connected first cut is larger ([fleet-step](fleet-step.md)). A connected cut to 87% also held, but weakened the protection against a high median. |
| `faults` 21480440 | Order: rank 42 before 40 | The same pattern, at 87% of the deficit, with 5% loss and one concentrator isolated. Rank 40 followed 131 ms later. | Holds, by the same changes. The cut to 87% had not fixed it. |
| `protection` 20000419 | 73.8 MW shed for 65.6 | G01 tripped at 0.8 MW, too little to confirm. Relays then sized a 64.7 MW loss 1.2 s later at 81 MW, with lower bounds up to 75. It holds without that trip. A guess: their model still had G01's inertia. | Holds: the guess was right, and each idle unit now has a prior component ([estimator-rare-failures](estimator-rare-failures.md)). |
| `scripted` 25000110 | Nothing shed for exactly 10 MW | The loss came about 100 ms after a step of a 20 MW manual shed. The three relays traced saw the onset and sized it at 0. It holds without the manual shed. Frequency stayed above 49.97 Hz. A guess: the two voltage steps were taken for one transient. | Holds: the step had been taken for a restored feeder. The kind is rarer, but **remains** ([estimator-rare-failures](estimator-rare-failures.md)). |
| `stress` 21440001 | Order: rank 109 before 100 | Isolated relays sized a 130 MW loss with no unit at 143 to 153 MW, and opened up to 108 MW at 120 ms. Connected relays had lower bounds of at most 97 MW, and with a concentrator isolated at 64 ms, followed 129 ms later. | Holds, as 20430446. |

## Tuning seeds

| Profile and seed | What broke | Cause at `b156ca3` | At `51ce9e3` |
|---|---|---|---|
| `faults` 220840044 | 48.5 MW shed for 43.8 | Ranks 1 to 46 were isolated. The round at 440 ms adds what is missing to each relay's own unconditional reach. Those reaches differed, so it opened 10.6 MW with 6 missing. | Holds, as 21450145. |
| `protection` 222201246 | Order: three feeders open under the previous order | A new order became active between a line fault and the loss 260 ms later. Relays latched it, and then adopted the old one from a status of the line fault's census. | Holds: a status names the end of its incident ([fleet-protocol](fleet-protocol.md)). |
| `protection` 220860203 | Order: rank 17 stays closed under 18 | An isolated relay could not exclude 39 MW for a 26.5 MW loss, and opened in a round at 840 ms. That completed the cut. | Holds, probably because the rounds were redesigned ([local-rounds](local-rounds.md)); the change was not isolated. Following a neighbour's reading had not fixed it. |
| `scripted` 220000025, 220000035, 220020080 | 16.0, 12.0 and 17.9 MW shed for 24, 16 and 26 | A manual shed began with the loss. Relays count its openings, for totals of 24.3, 17.0 and 26.2 MW. The promise counts automatic openings only. | Holds: relays signal an operator's opening, and the cut adds that load ([shed-policy](shed-policy.md)). |
| `scripted` 220840026, 220841104 | A view shows a wrong position | A restore closed the breaker and a loss opened it under 2 s later. The view is right for its `as_of_s`. The check compares only the two ends of its 2 s window, and the breaker is open at both. | **The system is unchanged.** Our verdict now accepts any instant since `as_of_s`. The independent checker still flags 220841104, and 220840026 passes it only by timing ([views](views.md)). |
| `scripted` 220000094 | 88.6 MW shed for 79.5 | At a second loss, a reconnected relay had no current load after `status_delay` and took the unconditional cut. Its notice opened 21 lower ranks that had returned since the first loss. | Holds: the last status counts the ranks that have returned ([cut-off-relays](cut-off-relays.md)). |
| `scripted` 220861089 | Three cut-off relays in the first 60% stay closed | The two traced sized a 50 MW loss with no unit at 32 to 36 MW. A guess: their model lacked G01, which started 1 s earlier and was ramping at 85 MW/s. | Holds: each offline unit has a prior component. The kind **remains** ([estimator-rare-failures](estimator-rare-failures.md)). |
| `stress` 222240109 | Order: rank 45 before 44 | As `protection` 20430446, at 78% of the deficit. | Holds, as 20430446. |
| `stress` 222221010 | Order: rank 23 before 15 | The cut stalled at 58% until an inbound-isolated relay's round at 440 ms. Rank 15 proposed, and no notice followed. A guess: too few buses could propose, because ranks 19 to 64 were isolated or had missed the onset. | Holds: if over 12% is missing at 180 ms, a further 14% of the load may propose (`ConnectedCut::needs_proposal_from`). |
| `stress` 220841136 | 108.5 MW shed for 90.7 | 15 isolated relays paused for 79 ms, just under both thresholds that detect a pause. They confirmed at 180 ms, which extended their window, and opened 31 MW that was being replaced. | Holds: a relay that missed two samples takes no unconditional cut ([cut-off-relays](cut-off-relays.md)). |
| `stress` 222201029 | Nadir 48.58 Hz | 230 MW was lost at night, and 47 MW more at 0.6 s. Ranks 1 to 46 commanded stuck breakers and crashed before they could report it. Their load counted as following, or leased, until after 620 ms, so the cut waited at 175 MW. It holds with the crash alone. | Holds: a relay gets no lease after its command. 1 of 12 variants still reached 48.78 Hz ([fleet-protocol](fleet-protocol.md)). |

## Families that written scenarios found

[scenario-generation.md](scenario-generation.md) describes that search. Each rate is within a family that aims at the failure.

| Fixed | Broken before | Fix |
|---|---|---|
| A manual shed between two losses left the second cut short | 16 of 24 | [shed-policy](shed-policy.md) |
| After three large trips at night, the swing round took frequency past 51 Hz | 4 files | [shed-policy](shed-policy.md) |
| A table expired before the swing round, 20 to 24 s into a blackout | 3 files | [shed-policy](shed-policy.md) |
| Load beyond capacity started no slow round | 1 file | [shed-policy](shed-policy.md) |
| A concentrator that restarted at a loss had no ranks for the whole incident, which broke the order when its peer failed later | 3 files | It no longer latches an order before its first table |
| Relays that were cut off during a restore kept thresholds without the reclosed load | 6 of 36 | The restore waits until their tables expire |

## What still fails

| Case | What breaks | Evidence |
|---|---|---|
| A loss 2 to 3 s after every server restarts | Order. The store needs up to 2.9 s to start, and the openings show only local rounds until then. The check allows a node 2 s to recover | 20 of 50; of 20 rerun at `51ce9e3`, 7. Also after a crash of only the store and the concentrators |
| A unit synchronizes while relays are cut off, and then a loss with no unit | A relay in the first 60% stays closed, because its table lacks that inertia | 2 of 36; 25 of 40 with the cheapest 46 cut off and the loss within 2 s ([estimator-rare-failures](estimator-rare-failures.md)) |
| Loads rise by 30 to 35% in 10 to 20 s while their relays are cut off, and then a loss | Up to 200 MW shed for 170, or order. No table has those loads | 4 of 36; none with ramps of 30 s or more |
| A loss of 10 to 16 MW within 40 ms of a manual step | Nothing is shed | 4 of 48 ([estimator-rare-failures](estimator-rare-failures.md)) |
| A cut-off relay opens a breaker that a restore closed under 2 s earlier | The independent checker flags a view that is true for its `as_of_s` | 5 of 36 with a blackout and a loss during a restore |
| A variant of `scripted` 220840026: a loss about 80 ms after a restore's command, as the cheapest 46 relays fail | 34.9 MW shed for 31.2. The last 1.9 MW is a cut-off relay at 1.7 s; not diagnosed further | 1 of 5 |
| Three trips within 0.1 s at night, of 55 to 64% of the load | Order, or a nadir of 48.54 Hz. An earlier build collapsed with 300 MW at one instant | 2 files |
| A loss while load is beyond the units' capacity | No recovery to 49.8 Hz in 10 s, from about 49.3 Hz before the loss | 2 of 2 rerun |

The first two matter most: each needs only ordinary events, and no race of milliseconds.
[shed-policy](shed-policy.md), [fleet-protocol](fleet-protocol.md) and [local-rounds](local-rounds.md) list further limits of their own mechanisms.

## Held-out `protection` seeds after these fixes

The first three are from 10,505 scenarios at `de63c98`, and the others from 20,558 at `f5c160c`. Causes are read
from one trace each; only the first was confirmed by a fix. 60777321, 60783842, 62751532 and 62796036 break at
`b156ca3` too, and 62750288 does not.

| Seed | What breaks | Cause | Fix |
|---|---|---|---|
| 60777362 | 34.2 MW shed for 30.8 | The cut was complete, but two cut-off relays' remainders spanned -4 to 5 MW. They began local rounds 2 s after the loss. | Holds: below the standalone loss, no series begins while a complete cut is over 2% probable. None of 40 variants broke even before. 985 `blackout` scenarios hold with it, at the same relief time. |
| 60777321 | Six cut-off relays stay closed | Ranks 1 to 23 died 32 s before the loss, and 24 to 46 were cut off 11 s later. The fleet's table had just disarmed the first block, which put rank 41 inside the first 60%. By its own table it lay at 77%. The cut itself was right. | None. A relay could subtract load that was silent in its table once that must have expired, but would then over-shed if those relays had returned. Keeping the block silent for longer would only change the table that the check reads. |
| 60783842 | One cut-off relay stays closed | The loss began inside a sag. The ranks around it opened by 190 ms. Its own estimate was not traced. | Not tried. |
| 62751532 | 178.3 MW shed for 158.6 | Outbound-isolated ranks 1 to 23 opened 27 MW at 94 ms after a second loss. A top-up at 188 ms added 46 MW with 30 missing, so it probably omitted their openings in transit. An earlier 8 MW loss had got them excluded. | Not tried: count excluded ranks as uncertain again when the earlier loss was too small for them to act. |
| 62796036 | 28.8 MW shed for 25.0 | Ranks 12 and 13 reconnected 1 s after the loss with a deficit of 27.7 MW, against the fleet's 24.8, and extended a complete cut. | Not tried: a relay that missed the cut needs support for any extension. |
| 62750288 | Order: rank 110 before 109 | Ranks 1 to 46 woke 160 ms before a second loss. Rank 110 led a top-up at 420 ms, and the fleet then completed the cut from the returned ranks. | Not tried. |
| 62801624 | Order: rank 4 before 2 | Ranks 1 to 46 returned with no table 155 ms after a 4 MW loss, as a new order became active. A 23 MW loss followed after 9.5 s. They probably held two orders. | Not tried. |

All seven have a block of failed ranks at the cheap end of the ranking, and in five it had been absent for
over 18 s.

## The same families on the AC plant

Everything above describes the deleted decision. At `bbe9ea6`, `corner_cases` from seed 70000000 broke as follows, apart from
what the oracle excludes. None has been shown to be beyond what a relay can know.

| Family | Broken |
|---|---|
| `complete_restore`, `loss_at_restore_step`, `two_absent_blocks` | 0 of 56 |
| `beyond_capacity`, `blackout_in_restore`, `returning_block` | 1 of 17, 14 and 24 |
| `loss_at_manual_step` | 2 of 25 |
| `unit_start_in_isolation` | 6 of 22 |
| `load_rise_in_isolation` | 12 of 17 |
| `server_restart` | 19 of 26 |
| `three_trips` | 17 of 17, all collapses |

Faults that were open then, most harmful first:

| Profile and seed | What happens |
|---|---|
| `events_faults` 70000625, 70001883, 70002203, 70002556 | Generation stops in a fault with a phase jump of -19 to -28 degrees. 115 to 168 MW opens for 45 to 90 MW, and units trip on over-frequency. Probably the sag looks like the voltage relief of a large loss. |
| `quiet` 125, 146, 192 | False openings. The first two are a 5 MW step and a fault during a forced oscillation. |
| `relief` 70002325, 70004192 | G13 trips on its own protection within a second of a loss of about 160 MW, and others follow. |
| `protection` 2193, 4592; `relief` 457 | G01 and G02 trip before any event, but the check for an unstable grid does not exclude them. |
| `protection` 996, 5405, 5818 | A relay opens before rank 1 when a second loss follows a small one. Probably a cut-off relay acts before the fleet has a size. |
| `faults` 70004131, 70008614, 70009216; 70004744 | A table ignores a price change; one omits a healthy feeder. Not traced. |
| `quiet` 120 | A substation has no samples, and its feeders are unknown. The verdict counts them as healthy. |
| 50,000 real relays | Order. In the one record read, rank 37 commanded 80 ms after the first relays. |

## With event playback

At `4bf987d`, from seed 74000000. None of these families has been shown to be beyond what a relay can know.

| Family | Broken |
|---|---|
| `complete_restore`, `returning_block`, `server_restart` | 0 of 147 |
| `beyond_capacity`, `loss_at_manual_step`, `loss_at_restore_step`, `two_absent_blocks` | 1 each, of 40 to 45 |
| `blackout_in_restore` | 3 of 48 |
| `unit_start_in_isolation` | 10 of 53 |
| `three_trips` | 21 of 39, all collapses. The jumps merge for up to 0.5 s, while frequency falls 5 Hz/s |
| `load_rise_in_isolation` | 28 of 45. Neither side uses a cut-off feeder's present load |
| `lasting_cessation`, `load_loss_then_trip`, `momentary_cessation`, `autoreclose_then_trip` | 95 of 503, 74 of 453, 60 of 434, 40 of 464 |
| The seven other families of `events_faults` | 62 of 3,146 |

In `protection`, the tenth of scenarios with a line fault has 117 of the 291 failures and 8 of the 9 collapses.
The cut-off relay's promise accounts for 197 of the 331 in `events_faults`. 

Two findings were fixed after that sweep, so its rates still include them. 500 `relief` seeds gave the same percentiles afterwards.

| Profile and seed | Cause | Fix |
|---|---|---|
| `quiet` 74000086, a collapse with no loss | During a forced oscillation, votes took a 28 degree jump at G01's bus for its trip | The flow must be under 1.5 times the output. That left 3 of 60 variants, so early confirmation also needs a steady baseline: 0 of 60 |
| `faults` 74007333, a restore with an incomplete log | A substation lost its uplink 5 s after the loss, and then alone followed a top-up | An unreachable substation must have been read 10 s after the last automatic opening |

| Still open | What happens |
|---|---|
| `protection` 74007436, 74000318, 74000670, 74018835, 74002858, 74010157 | A unit trips with a line fault, and others trip 3 to 7 s later. Not traced |
| `protection` 74003198, 74005902, 74012575; `relief_second` 30201 | A large loss with no unit ends in a collapse. In the last, frequency hardly falls before small units trip |
| `protection` 85 | 171 MW opens for 143 MW with no unit |
| `relief` 74006287 | Units trip before the scenario begins, and it is not excluded |
| Added load, as when generation behind the meters stops | 100 MW reads 110 to 116 MW after 400 ms at 4 of 8 buses |
| 2 cores | 7 of 200 break the order, and one collapses before its trip. It was 0 of 111 at `bbe9ea6`. The four machines' commit p99 ranged from 500 to 1,905 ms, so their hosts may be the cause; no paired run was made |
