# Causes of the remaining failures

22 scenarios that break a promise at commit `b156ca3`: 8 from held-out sweeps (seeds of 8 digits) and 14 from the
last tuning sweep. `zomara sweep --profile PROFILE --seed SEED --count 1` repeats one. Times in ms count from the onset.

**No fix below is applied.** Each tried fix ran alone on its scenario, and most also on five variants with `seed` 1
to 5 in the file; "2 to 0" is the number of broken variants without and with it. None ran on a sweep or the test suite,
so its cost elsewhere is unknown. Most of these failures are races that any change of timing can hide, so "0 to 0"
is weak evidence. The held-out seeds here have now been examined, and cannot measure a fix.

## Held-out seeds

| Profile and seed | What breaks | Cause | Fix |
|---|---|---|---|
| `faults` 21280170 | A restore is refused as `frequency_not_steady` | 20 s earlier, a manual shed opened a feeder whose relay was isolated outbound. Only a neighbour can log that opening, with no cause, and `add_last_opening` counts an unknown cause as automatic. It holds without that isolation, and breaks with no other fault. | Not tried: store the feeder and operation count of each ordered opening, and attribute a matching record inside the order's lifetime to the operator. |
| `faults` 21310438 | A breaker closes with no restore sent after its opening | A failover delayed a manual shed (sent at 32.4 s) and a restore (33.8 s). The shed opened F010 at about 35 s. `make_restore` takes the feeders that are open when it runs, not when the request was sent, so it included F010. | Not tried: carry the time of the request's first attempt, and omit later openings. |
| `faults` 21450145 | 50.8 MW shed for 45.0 | 23 stuck breakers kept the cut short, so the common reach of inbound-isolated relays grew to 141% of the deficit and opened 7.1 MW at 740 ms, during a top-up. Rounds may reach 150%, but `LocalRounds::get_uncertain_range` ends at 125%. | Ended that range at 150%: holds, 47.4 MW. Variants 1 to 1, so it is incomplete. |
| `protection` 20430446 | Order: rank 47 before 45 | Two outbound-isolated relays at 84% of the deficit opened at 120 ms, which the unconditional cut allows up to 87%. Connected relays stop at 72% until openings calibrate them, and with 20 ms of delay followed about 140 ms later. | Raised `uncalibrated_share` to 87% from 120 ms: holds. Variants 0 to 0. It weakens the protection against a high median. |
| `faults` 21480440 | Order: rank 42 before 40 | The same pattern, at 87% of the deficit, with 5% loss and one concentrator isolated. Rank 40 followed 131 ms later. | The same change: still breaks, variants 1 to 1. A guess: silent load counted against the limit also stops the cut. Not tried: skip `last_odds` in a relay that receives statuses. |
| `protection` 20000419 | 73.8 MW shed for 65.6 | G01 tripped at 0.8 MW, too little to confirm. Relays then sized a 64.7 MW loss 1.2 s later at 81 MW, with lower bounds up to 75. It holds without that trip. A guess: their model still had G01's inertia. | Not tried: keep a hypothesis that a unit with almost no output has tripped undetected. |
| `scripted` 25000110 | Nothing shed for exactly 10 MW | The loss came about 100 ms after a step of a 20 MW manual shed. The three relays traced saw the onset and sized it at 0. It holds without the manual shed. Frequency stayed above 49.97 Hz. A guess: the two voltage steps were taken for one transient. | None proposed: the manual shed already exceeded the loss. |
| `stress` 21440001 | Order: rank 109 before 100 | Isolated relays sized a 130 MW loss with no unit at 143 to 153 MW, and opened up to 108 MW at 120 ms. Connected relays had lower bounds of at most 97 MW, and with a concentrator isolated at 64 ms, followed 129 ms later. | Not tried: stricter `last_odds`. That trades order against the promise for the first 60%. |

## Tuning seeds

| Profile and seed | What breaks | Cause | Fix |
|---|---|---|---|
| `faults` 220840044 | 48.5 MW shed for 43.8 | Ranks 1 to 46 were isolated. The round at 440 ms adds what is missing to each relay's own unconditional reach. Those reaches differed, so it opened 10.6 MW with 6 missing. | Scaled that step by 0.8: holds, 47.2 MW. Variants 0 to 0. It may slow relief with no network. |
| `protection` 222201246 | Order: three feeders open under the previous order | A new order became active between a line fault and the loss 260 ms later. Relays latched it, and then adopted the old one from a status of the line fault's census. | Adopted no order from a status with no notice or opening whose census is over 200 ms before the onset: holds. Variants 2 to 0. |
| `protection` 220860203 | Order: rank 17 stays closed under 18 | An isolated relay could not exclude 39 MW for a 26.5 MW loss, and opened in a round at 840 ms. That completed the cut. | Let lower ranks follow a neighbour's reading up to the tolerance: one more feeder opens, but order still breaks. |
| `scripted` 220000025, 220000035, 220020080 | 16.0, 12.0 and 17.9 MW shed for 24, 16 and 26 | A manual shed began with the loss. Relays count its openings, for totals of 24.3, 17.0 and 26.2 MW. The promise counts automatic openings only. | None proposed: meeting it would shed load that frequency does not need. |
| `scripted` 220840026, 220841104 | A view shows a wrong position | A restore closed the breaker and a loss opened it under 2 s later. The view is right for its `as_of_s`. The check compares only the two ends of its 2 s window, and the breaker is open at both. | Not tried: show a breaker as closed only 2 s after its closing. |
| `scripted` 220000094 | 88.6 MW shed for 79.5 | At a second loss, a reconnected relay had no current load after `status_delay` and took the unconditional cut. Its notice opened 21 lower ranks that had returned since the first loss. | Waited 120 ms instead of 80: holds, 77.1 MW. Variants 0 to 0. |
| `scripted` 220861089 | Three cut-off relays in the first 60% stay closed | The two traced sized a 50 MW loss with no unit at 32 to 36 MW. A guess: their model lacked G01, which started 1 s earlier and was ramping at 85 MW/s. | Not tried: widen the posterior of a loss that follows a rise of frequency. |
| `stress` 222240109 | Order: rank 45 before 44 | As `protection` 20430446, at 78% of the deficit. | The same change: holds. Variants 1 to 0. |
| `stress` 222221010 | Order: rank 23 before 15 | The cut stalled at 58% until an inbound-isolated relay's round at 440 ms. Rank 15 proposed, and no notice followed. A guess: too few buses could propose, because ranks 19 to 64 were isolated or had missed the onset. | Raised `proposer_load_share` from 4% to 14%: holds. Variants 0 to 0. It adds signals. |
| `stress` 220841136 | 108.5 MW shed for 90.7 | 15 isolated relays paused for 79 ms, just under both thresholds that detect a pause. They confirmed at 180 ms, which extended their window, and opened 31 MW that was being replaced. | No unconditional cut after 120 ms if two consecutive samples were missed: holds, 91.8 MW. Variants 2 to 0. |
| `stress` 222201029 | Nadir 48.58 Hz | 230 MW was lost at night, and 47 MW more at 0.6 s. Ranks 1 to 46 commanded stuck breakers and crashed before they could report it. Their load counted as following, or leased, until after 620 ms, so the cut waited at 175 MW. It holds with the crash alone. | Not tried: make a feeder replaceable once a neighbour reads it closed 180 ms after its command and its relay is silent. |

## What to do first

1. The two restore failures. Neither needs a race of milliseconds, and one closes a breaker.
2. The old order (222201246) and the short pause (220841136). Their fixes have the best evidence, and need only a sweep.
3. The gap between what a cut-off relay takes at 120 ms and what connected relays have cut by then. It causes four
   of the seven order failures, including all three held-out ones.
