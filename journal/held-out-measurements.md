# Measurements on seeds that were not tuned on

Two commits were frozen and measured. The second, `b156ca3`, is [at the end](#the-second-measurement).

Tuning used seeds below 1,000,000. Commit `3560f8a` was then frozen and run on seeds from 5,000,000
(virtual), 6,000,000 (real, one machine) and 7,000,000 (27 machines). It broke 59 of 20,000
`protection` scenarios and 152 of 19,353 `faults` scenarios. The machine time ran out before every planned run, which is why some counts are not round:
the plan was 10,000 virtual and 300 real trips for each relief profile, 20,000 `faults` scenarios
and 24 `quiet` hours. Only an earlier build ran the whole 24 hours (1,152 line faults, no opening).

## What was wrong at `3560f8a`

`zomara sweep --profile PROFILE --seed SEED --count 1` repeats each case.

| Profile and seed | Result |
|---|---|
| `protection` 5153269 | Unit-less losses of 83 and 149 MW at night, with a lossy network, a paused concentrator and 46 relays that return during the incident: frequency spans 47.79 to 52.02 Hz |
| `protection` 5013172, 5015277, 5016268, 5017233 | Over-sheds |
| `protection` 5013045, 5016078, 5016114; `relief` 5173053 | Order |
| `protection` 5015281, 5154196 | A cut-off relay does not act |
| `protection` 5158317, 5173049, 5177364 | Losses of 22 to 26 MW are under-shed by 3 to 4.4 MW |
| `faults` 5023085 | Five false openings |
| `faults` 5014037, 5019080; 5167343, 5187198 | A restore does not start; a restore is wrongly refused |
| `blackout` 5156031, 5162007 | Under 49.8 Hz after 10 s |

## Changes after the freeze

- A concentrator began a new incident while a notice was unexpired, and so discarded the exclusions
  that the notice relied on. Tuning seed 21389 shed 48.9 MW for 13.3 MW. It now waits for the notice
  to expire (`tests/study/scenarios/onset-during-a-live-notice.toml`).
- A second change, which let connected relays lead cut-off ones, cleared the order in `relief` seed
  20230 but, applied with the first, broke `relays-and-concentrator-reconnect`. It was left out.
- In three real `faults` runs, a fault due in the first second came up to 0.75 s late. The likely
  cause is the copy of the store's disks for `disk = "old"`, which had 2 s before time 0. It now has
  6 s. `cp --sparse=always` was tried first and took as long (0.27 s for 128 MB of preallocated log).

## A disagreement between the two checkers

A separately written checker failed 23 of the 200 real `faults` runs, and our verdict 6. In each
of the other 17, the first complaint is a substation "shown as known" while some of its relays were
isolated inbound only. Those relays still report, so the view is right. That checker does not read
the `direction` column, which this project added. It agreed on all 1,022 runs of the relief profiles.

## 10,000 relays

The first attempt (`fafb0a2`, 4-core relay machines) armed and ran steadily, but its one recorded
trip shed 127 MW for 110 MW and broke the order: commands came 48 ms after their samples at the
median, and late relays were replaced as if dead. With less incident traffic, a longer wait for late
replies and 8-core machines, that is 12 ms. These three were not measured apart. The 7 slow trips of
20 are probably those in which the lost machines held much of the cut: no neighbour can then see
their breakers, so only the frequency trace shows what is missing.

At 20,000 relays, 624 never armed. Each server machine then receives 167,000 datagrams a second, and
its tunnel already took a whole core at 83,000, so the tunnel is the likely cause. It was not confirmed.

## The second measurement

The [fleet protocol](fleet-protocol.md), the [local rules](cut-off-relays.md) and the
[estimator](estimator-calibration.md) were then redesigned at the same time. Each build below was swept
on new seeds, and its failures were used for the next. The redesigns first made things worse.

| Commit | `protection` | `stress` | `scripted` |
|---|---|---|---|
| `3f49e2a` | 15 of 3,747 | | |
| `b209cc6`: leases | 3 of 1,250 | 11 of 1,418 | 30 of 840 |
| `7ec44a0`: separate time windows | 13 of 2,501 | 39 of 2,648 | 14 of 1,462 |
| `310c74a`: new estimator and local rounds | 20 of 2,512 | 55 of 2,341 | 11 of 985 |
| `38af724` | 0 of 1,838 | 11 of 1,200 | 5 of 600 |
| `683d00e` | 9 of 5,452 | 19 of 3,590 | 18 of 1,680 |
| `c8c9f7d` | 6 of 7,141 | 24 of 1,846 | 6 of 1,201 |
| `9a90a65` | 5 of 5,825 | 2 of 1,396 | 6 of 1,276 |
| `fde1d77` | 4 of 5,602 | 0 of 1,464 | 4 of 1,320 |
| `4991965` | 0 of 5,918 | 1 of 1,090 | 1 of 1,436 |
| `39ca1ee` | 2 of 5,600 | 4 of 2,429 | 7 of 2,030 |

Two clean sweeps were each followed by failures, so a few thousand scenarios cannot show this rate.

`b156ca3` then ran on seeds from 20,000,000 (virtual) and 30,000,000 (real). `docs/performance.md` has
the figures, and [remaining-failures.md](remaining-failures.md) the causes. `stress` 25000474 and
`scripted` 25000346 came later and are not diagnosed. Sweeps were stopped by time, so counts are not round.

- The separately written checker passed all 1,200 real relief records. It read 61 of the 64 real `faults`
  records and failed 3, each for a substation that was isolated inbound only, as above.
- Only 64 of 200 planned `faults` runs on one machine were made, and no `relief_storm` run. Machines
  stood idle for four minutes at the start, which used up the time for them.
- Fewer failures cost speed in places. The median of `relief` went from 148 to 154 ms, the largest
  unit's trip from about 180 to 205 ms, and `study` from 15 to 20 times real time to 12 or 13.

## The third measurement

The 22 diagnosed failures were fixed, with these sweeps on new seeds in between:

| Commit | `protection` | `faults` | `stress` | `scripted` |
|---|---|---|---|---|
| `865ae03`, before | | | 16 of 9,060 | 9 of 3,916 |
| `63c1858` | 0 of 3,407 | 0 of 1,274 | 13 of 6,465 | 6 of 1,603 |
| `5e355cf`: the [verdict](verdict.md) changed | 0 of 3,711 | 1 of 1,267 | 5 of 6,705 | 4 of 1,646 |
| `1202518` | 0 of 3,956 | 2 of 1,314 | 7 of 7,013 | 2 of 1,757 |
| `c70df97` | 1 of 2,863 | 8 of 3,991 | 2 of 4,930 | 1 of 1,831 |
| `5760700` | 0 of 3,820 | 2 of 4,590 | 0 of 5,315 | 2 of 1,966 |
| `a597a44` | 0 of 4,101 | 1 of 3,361 | 0 of 4,700 | 0 of 1,117 |
| `3dac961` | 0 of 1,522 | 1 of 7,411 | | |
| `51ce9e3` | 0 of 3,611 | 0 of 5,533 | | |

One `protection` failure in 27,000 suggested that its target was near. That was wrong: held-out seeds then
broke 3 of 10,505 and, after one more fix, 4 of 20,558. **That rate is no better than at `b156ca3`.**
`stress` was the amplifier, and its rate did fall, so the fixes removed the races that it draws. The
[failures that remain](remaining-failures.md) mostly have faults from long before the loss, and need their own
amplifier.

- Seeds: virtual relief from 40,000,000 and 71,000,000, real runs from 50,000,000, `protection`, `faults` and
  `blackout` from 60,000,000, and `quiet` from 70,000,000.
- The separately written checker passed all 1,400 real adaptive relief records, and 187 of the 200 real `faults`
  records. The other 13 have inbound-only isolation and the same complaint as above.
- The one `faults` failure, seed 60781352, is impossible to avoid: the relays of all 32 open feeders were dead or
  cut off from before the restore until over 15 s after it.
- The `stress` and `scripted` profiles were not swept on held-out seeds.
