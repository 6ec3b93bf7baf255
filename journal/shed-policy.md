# Shed policy

Superseded by the [measured decision](measured-decision.md): the code that this entry describes is [deleted](old-decision-removal.md).

**Problem.** A silent relay may be dead or cut off. If the fleet replaces it and it then opens, its
load is shed twice. If the fleet waits, relief is late. With the 46 cheapest silent, 92 MW is in doubt.

Figures are from `zomara sweep` on the build of the moment. The estimator changed at the same time,
so only rows of one table that say "same build" compare a single change.

## Design

A relay that hears nothing acts at once only inside a fixed share of the deficit. Connected relays
can then replace silent load beyond that share as soon as the census ends, and the rest once breaker
positions or the trace show that it did not open. Two designs were rejected on paper: announcing a
cut and opening on its echo is a round trip, and pooling estimates in a concentrator lets a server
set the cut.

The concentrator tells each relay how it is counted. Leaving a reconnected relay to infer that from
gaps in the statuses cannot separate a short isolation from 5% loss.

## Failures, by kind

| Failure | Cause | Fix |
|---|---|---|
| 251 MW shed for 170 | Restarted relays took the recovery for a loss | A relay that missed the cut sits the incident out |
| 5.4 MW for 10.4 | Silent load stayed "may still open" for ever | The unconditional share stops growing after 80 ms, except as promised |
| 61 MW for 70 | Relays that were heard, but heard nothing, were counted on | They withdraw |
| Rank 309 opened for 49 MW, then collapse | Local rounds added the same missing MW every 200 ms, and the notice understated itself | The reach is bounded, and a concentrator sizes a notice from the table |
| 11 of 400 over-shed | A top-up used the trace's missing MW with a newer list of open breakers | The last two samples' openings count as in transit |
| 46 MW for 30 | Local rounds at 0.42 s met a connected top-up that faults had slowed | Rounds wait as long as frequency allows |
| Order broke at 5% loss | One lost status made a healthy relay withdraw | It asks again first |
| Order broke during a restore | Each step's census left quiet relays excluded | A quiet relay keeps following, and a suspicion that shed nothing is forgotten |
| 0 MW for 28 | The cheapest relays missed the onset, so they could follow but not lead | After 400 ms a higher rank may send the notice for them |
| 302 MW for 190, then collapse | A restarted concentrator counted earlier openings as 0 MW | It sends no load, and a relay checks a status against its trace |
| 76 MW for 65 | At a second loss, replaced relays took their share of the sum | The share applies only to the new loss |

Broken scenarios in the `protection` profile went from 22 of 500 (not counting views) to 33 of
1,440, 28 of 2,040, 20 of 2,640, 22 of 3,000 and 8 of 1,888.

## Constants

| Change | Result |
|---|---|
| Risk 1e-4 to 1e-3 (same build, 384 trips) | Relief p50 216 to 141 ms, p99 247 to 243 ms; p99 shed error -0.1% to +0.7% |
| No allowance for a slower relay's evidence (same build, 128 trips) | p99 255 to 246 ms |
| Unconditional share 0.66 to 0.72, with a bolder bound | Cut-off relays that missed the first 60%: 4 of 1,440 to 1 of 2,040, but 6 of 3,000 later |

## With no network

| First local round | Broken | Relief p50 | Trips with a running relay closed below an open one | p99 rank distance |
|---|---|---|---|---|
| 0.42 s, every 0.32 s | 2 of 150 | 515 ms | 23% | 42 |
| 0.42 s, every 0.2 s, from the measured shed | 0 of 288 | 687 ms | 26% | 35 |
| 0.9 s unless frequency is low | 2 of 288 | 1,037 ms | 18% | 41 |
| 0.64 s unless frequency is low | 0 of 480 | 731 ms | 19% | 31 |
| 0.42 to 1.5 s, by the fall of frequency | 1 of 600 | 707 ms | 18% | 22 |

Waiting 0.9 s was a wrong guess: the governors wind up, and the swing after their overshoot passes
49.8 Hz at about 10 s. The gaps in the order remain because each relay knows the share that is
missing well, but the size of the deficit only to several percent.

## Reserve credit

64 trips of 100 MW or more on one build, and `scenarios/largest-unit-trip.toml`:

| Governor response credited at | Mean shed error | Lowest nadir | Missed 49.8 Hz | G01: MW | G01: customers |
|---|---|---|---|---|---|
| None | -2.2% | 49.60 Hz | 0 | 165.3 | 20,584 |
| 0.075 Hz | -12.1% | 49.46 Hz | 0 | 149.5 | 17,185 |
| 0.15 Hz | -19.1% | 49.05 Hz | 13 | 143.7 | 15,949 |

So `reserve_credit = 1` is the middle row.

## Tried and not kept

Two changes each cleared one sweep failure. Together they made
`relays-and-concentrator-reconnect.toml` shed 67.2 MW for 60, and no sweep of them was completed.

- Connected relays take an unconditional cut 5% larger, so that their notices cover a cut-off relay
  that opens just ahead of them (`relief` seed 20230, which breaks the order).
- A concentrator begins no new incident while a notice is unexpired. Today that discards the
  exclusions, and relays that were replaced follow (`protection` seed 21389: 48.9 MW for 13.3).

## Second version

59 of 20,000 `protection` scenarios still broke a promise. [cut-off-relays.md](cut-off-relays.md) and
[local-rounds.md](local-rounds.md) have the rules for a relay that hears nothing, which replace those above.

**Proposals.** Only the relay at the end of the cut could extend it, whatever its posterior. Over 3,149 unit trips, the
0.1% quantile at 60 ms was 77% of the loss at the median bus and 90% at the second best. Now any connected relay proposes
the whole cut. A large top-up needs other buses even at the relay's own rank, because a few relays that misread a sag as
445 MW shed 362 MW for 170.

**Small losses in two steps.** Nothing needs a small loss relieved in one round, so its first cut is at most 72% of the
median. It was meant for six over-sheds by units that tripped while starting, and cleared none: those medians were twice
the loss, and the estimator had to change. It stays as a margin, with no measured gain.

**Tolerance.** It was 6% of the median, which is 4 MW when a 26 MW loss has a median of 70 MW. It is now 6.5% of the lower bound.

**The governors' swing.** Every late recovery at light load had one shape: a period of about 11 s, a crest of 50.14 to
50.33 Hz at about 6 s, and a trough of 49.76 to 49.80 Hz after 10 s. The slow round saw it too late, and an opening after
10 s is false unless frequency is already low. A step lifts the trough most a quarter period before it, so there is one round
at 9 s. A first version acted on a predicted trough under 49.84 Hz. In 74 runs with the round turned off, at night or with two
losses, it would have acted in 22, and none fell below 49.81 Hz. It now acts under 49.8 Hz. As a single command the step could be
absorbed by stuck breakers, so it raises the target instead. One `blackout` trip (seed 1495: 170 MW at night, with three
units off) has its trough at 13 s, too long after the step, and still reaches 49.79 Hz. Repeating the step at 9.24 s took 12 near variants
from 8 broken to 7, and was not kept.

**Other grids.** The MW constants became shares of the load or of the last feeder. `protection` profile:

| Grid | Broken | Cause |
|---|---|---|
| `examples/small-island` | 14 of 600 | 13 miss the steady band, most through a barely damped governor swing; 1 passes the lower limit |
| The built-in grid times 4, with both `step_reference_mw` at 680 | 1 of 100 | Two of 46 cut-off relays stayed closed after a loss in a sag |
| `--relay-count 2000` | 0 of 30 | |

Before the estimator's smallest loss scaled too, the small island broke about 9% of 1,500.

## Two orders in one incident

A new ranking became active between a 7 MW loss, which only some relays confirmed, and an 80 MW trip. The others latched a
table without the incident's order and could not follow its notices: 72 MW was shed for 87, out of order. All 37 near variants broke.

| Attempt | Broken of 37 |
|---|---|
| Concentrators converge on the earliest onset | A wrong guess, run on the original only: they already agreed |
| Tables carry the ended order for 11.5 s instead of 1.5 s | 32, on the 35 s limit of `set_price`; the order held |
| A relay keeps the table that it latched at the previous onset | 37 |
| **A relay keeps the last table with the ended order, and adopts it when a status names that order** | **0** |

## The phase of the swing

A step at a fixed 9 s adds to a swing whose crest is later, or whose period is short. After three trips, tabled inertia made it
24 MW, and frequency reached 51.2 Hz. Connected and cut-off relays could also both take it (173 MW for 156).

Rules were first compared on a single-bus model of the governors, with random commitments and losses. Each cell counts the trips
that fall below 49.8 Hz between 10 and 22 s.

| Rule | Night, of 3,217 | Small island, of 2,739 |
|---|---|---|
| None | 17 | 61 |
| At 9 s | 1 | 35 |
| **As frequency falls through nominal, or at the end of the incident** | **1** | **2** |
| Only at 49.815 Hz, after the incident | 5 | 36 |
| At 1 s, after a deep fall | 7 | 66 |
| At 4 s, after a deep fall | 23 | 73 |

On the real plant the gain was smaller, because one feeder of the small island is most of the limit: missed recoveries fell from 19 to 13
of 1,500. A connected step may now pass the deficit by 2.3 MW. With that and later changes, broken `protection`
scenarios there went from 13 to 3 of 600 (`--seed 5000`), and `blackout` seed 1495 has its trough at 49.85 Hz.

A crest after 9 s remains. With 130 to 170 MW lost at night, no network and up to three fast units off, 6 of 60 trips fell to between 49.71
and 49.78 Hz (5 with the fixed step). The effective moment is then near 12 s, when no opening is allowed at 50 Hz.

The step at 1 s is used only when the table can expire before the swing. A target of 104.5% lifted one such trough from 49.768 to 49.793 Hz,
and with 106% none of 42 such trips broke a promise.

## A manual shed during a loss

The trace cannot tell an operator's opening from the cut, so the cut was short by that load. 32 of 150 scenarios with a manual shed up
to 2 s before a loss broke the promise, some with no fault: a breaker that is already moving cannot be stopped.

| Change | Broken |
|---|---|
| A relay signals the cause, and the cut adds that load. A relay that has just started or woken refuses the order. | 8 of 150, 5 of them over-sheds |
| Statuses list that load separately, so it is never merged with the cut across an onset. An opening at the sample of the onset counts half, and does not calibrate. The signal precedes the command, and outlasts a restart. | 5 of 200, none an over-shed |

The estimator and the coordinator changed between the rows too. Of the five, one was a paused block that never saw frequency fall, ignored
each notice for 400 ms, and so stalled the cut; such a relay now says that it cannot follow. Three are losses of 10 to 16 MW that are never confirmed.

## Slow decline

With load 32 MW past capacity and no loss, frequency sank to the fixed stages with no slow round, because the estimator found a new onset
every 0.7 s and the round waits 3 s after one. It now counts from the start of the under-frequency, and the nadir is 49.15 Hz.

## Not done: a larger first cut

`largest-unit-trip.toml` needs a top-up, and so 200 ms, because 14% of the load in its first cut has failed. Letting awaited load pass the
limit would avoid that, but awaited relays are often only late or cut off, and then open. It was not tried.
