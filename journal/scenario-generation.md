# What a sweep draws and what it counts

## Problem

"No broken promise" means something only if the scenarios reach the edge of the fault budget without
passing it, and if nothing is excused after the fact.

## Decisions

- **Generate, format, parse.** A sweep runs the parse of the text that it would save, so a saved failure
  cannot differ from the run that failed.
- **Spend the whole budget.** A scenario with relay faults fails a full 10%, in disjoint groups.
- **Load ramps use at most half the headroom.** Load beyond the units' capacity is a deficit with no loss,
  and the promise has nothing to measure its cut against.
- **The oracle runs only after a failure,** and has every breaker open by 250 ms, not on average at 250 ms.
  Both choices make exclusions rarer.

## What the first sweeps found

All four original scenario files held on the first complete build. The first 160 `faults` scenarios did not:

| Kind | Count | Cause |
|---|---|---|
| Unreachable substation shown as known | 7 | The check was wrong: relays that only cannot hear still report. `faults.csv` gained `direction` |
| False opening | 3 | Frequency returning from above nominal, as after a manual shed, looked like a loss |
| Over-shed and collapse | 1 | Relays that hear but cannot send acted, and were replaced as well |
| Restore closed nothing | 1 | It gave up on feeders whose relays were paused |

The next 1,440 had 31 failures. Of these, 22 were restores that closed nothing, because stuck breakers used
up the 15 s or no open feeder had a working relay. Two were restores refused during a manual shed, one was a
reclosure 1.4 s after an opening, and six were wrong cuts, such as after a restart just before the trip.

Files with round numbers found what continuous draws never produce: two trips at the same instant shed 191
for 160 MW, and a plant with no model error, noise or voltage dependence shed 207 for 170 MW. A tenth of
`protection` scenarios now put each loss exactly on a sample instant. A grid with commas in its feeder names
stopped the generator, so selectors gained an escape.

## Finding rare failures

At 59 failures in 20,000 `protection` scenarios, each new one cost about eight CPU minutes. About half had the
cheapest 46 relays faulty, and most of those had them isolated. The aim was ten times as many failures a second.

| Draws | Broken | `protection` on the same build |
|---|---|---|
| First `stress`: adjacent ranks fail or heal in the cut, with equally likely fault types | 1 of 200 | Not run |
| `stress`, with mostly isolation, smaller losses and more line faults | 2 of 300 | Not run |
| The same, after the relay protocol was rewritten | 11 of 1,418 | 3 of 1,250 |
| The same, after the policy and the estimator were too | 39 of 2,648 | 13 of 2,501 |
| The same, after their fixes | 19 of 3,590 | 9 of 5,452 |

That is about three times as many for each scenario, so the aim was **missed**. Short runs save little, because
the ten seconds after a loss are the costly ones. Copies of a failing file with a new seed, and faults moved by
up to 60 ms, do much better: 21 of 72 broke. They show whether a fix covers a kind of failure, but find no new kind.

`scripted` draws round numbers and whole sequences. It found kinds that continuous draws had not:

| Sequence | Failure at the time |
|---|---|
| A second loss exactly 10 s after the first | Some relays ended the first incident in the middle of the second onset, and others sized the sum |
| A loss during a manual shed | The operator's openings counted as part of the cut |
| A loss during a restore | A closing was kept as a small first loss |
| Two large trips at night with no network | One local round added 63 MW with 22 MW missing, and the grid collapsed |
| Exactly 10 MW with 3 mHz of noise | Nothing opened |

Even there, a threshold and an extreme setting rarely met. Files that crossed them on purpose broke in 22 of 60
runs at 10 MW, and in 8 of 18 at 40 MW with the cheapest relays isolated, while `protection` broke in fewer than
2 of 1,000. A low rate over a distribution says little about its corners, so `scripted` now draws these directly.

## Written families

When `protection` broke in 1 of 7,000, a temporary script wrote about 3,900 files in 110 families, each a short
sequence of events with round numbers. They included 13 altered grids and fleets of up to 2,000 relays. Each ran through our
verdict and an independent checker. [remaining-failures.md](remaining-failures.md) lists what broke.

The expectation was that other grids and fleet sizes would fail first. No family that changed only those broke a promise.
Near misses were no help either: only 7 of the first 1,850 runs ended in the outer fifth of the shed tolerance, and 6 of
them belonged to a family that already failed. What worked was **an earlier event that leaves a node with old state**:
a concentrator that restarts and is needed 6 s later, a relay that is cut off while a restore goes on, or a manual shed
between two losses. `scripted` now draws those three, and trips of the largest units in turn.

The two checkers agreed on those first 1,850 runs. Our verdict then changed ([verdict.md](verdict.md)). After that, it alone
flagged one order failure and one refused restore, and it alone accepted the views of [views.md](views.md).

## A case that no system can pass

After a small cut, every open feeder may be among the faulty 10%. Restore must be accepted, since both
interlocks hold, and must close something within 15 s, which nothing can. Refusing with `no_headroom` would
pass the check with a false reason, and not drawing the case would hide it. It stays in the profile and counts
as broken, under its own kind, `no_operable_breaker`. Such a restore was later changed to a refusal with the true
reason; [restore.md](restore.md) says how that is judged.
