# Measurements on seeds that were not tuned on

Tuning used seeds below 1,000,000. Commit `3560f8a` was then frozen and run on seeds from 5,000,000
(virtual), 6,000,000 (real, one machine) and 7,000,000 (27 machines). `docs/performance.md` has the
figures. The machine time ran out before every planned run, which is why some counts are not round:
the plan was 10,000 virtual and 300 real trips for each relief profile, 20,000 `faults` scenarios
and 24 `quiet` hours. Only an earlier build ran the whole 24 hours (1,152 line faults, no opening).

## What is still wrong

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

The separate acceptance checker failed 23 of the 200 real `faults` runs, and our verdict 6. In each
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
