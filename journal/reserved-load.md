# Relief beside silent relays

## Problem

Once a loss is sized, relief can still wait over 1 s. Relief needs 90% open, the tolerance allows 109% of a lower bound, and silent load counts against that until its deadline.
So it fits only up to about 18% of a trip, and 15% of a loss with no unit. The targets for the 99th percentile were 600 ms with basic wiring, and 500 ms for a loss with no unit beside silent substations.

## Where the time went

These are all the runs over 300 ms at `9ae34152`, among 160 of `relief` with basic wiring from seed 951000000, and 120 of `links` from 953000000. Each of `relief` was traced.

| Mechanism | `relief`, basic | `links` |
|---|---|---|
| Rounds stop at 82 to 89%, until the deadline or until cut-off relays open | 2: 907 and 1,129 ms | 5: 617 to 1,061 ms |
| Failed relays that a round has covered count in full, until that round has lapsed or the estimate has narrowed | 6: 311 to 438 ms | |
| The trip is confirmed late | 1: 371 ms | |
| The loss is sized wrongly, and a promise breaks | | 4 |

Two thirds of the silent relays in `relief` have crashed or are paused. A quarter of a failed substation's reserved load was beyond the reach of its relays, and was reserved only because a round had covered it.

## Two changes

**A neighbour reports a stopped relay.** The process bus already had a watchdog for each relay. With no backup trip it is now reset at every sample. After 260 ms a relay discards its backlog and
sizes no loss that it has missed, so a watchdog of that age proves that it will not take a share. The round lists it with the stuck breakers, which also bars the missed round.

A report has one bit for this, and the watched neighbour rotates with the sample. A mask would have needed a new report format, which earlier concentrators reject. A relay of an earlier release never
resets its watchdog, so it is awaited as before.

**A round excludes unheard feeders beyond the reach**, if over 14% of the loss is unheard, that prevents relief, and the exclusion can bring it. [relief-tail.md](relief-tail.md) rejected this because it breaks the order if the substation
has only lost a datagram. Such a feeder now joins the live round when it is heard, and the exclusion is used only if all of them would then fit.

## Results

A broken promise counts as never. Studies repeat exactly, so each ran once. The rows marked * also have that day's changes of the estimator.

| Runs | Before | After |
|---|---|---|
| `relief`, basic, the 160 above | 9 over 300 ms, 2 over 600, worst 1,129; 1 broken | 4, 0, worst 370; the same 1 broken |
| `relief`, basic, 100 fresh from 957000000 * | Not run in full | Median 184 ms for trips and 220 for others; 4 over 300 ms, 1 over 600; none broken |
| Its 31 losses with no unit * | 7 over 300 ms, 2 over 600, p90 408 | 3, 1, p90 283; worst 1,041 |
| `links`, 60 fresh losses with no unit from 956000000 | 8 over 500 ms, p90 627; 1 broken | 5, p90 310; the same 1 broken |
| Real processes: the small island, no backup trip, its 4 cheapest relays crash; one run each | 1,240 ms | 330 ms |
| 400 substations, 18 losses with no unit of `links` and `substations`, from 954000000 and 955000000 * | 3 broken; of the others, worst 462 ms | None broken; 2 over 500 ms, at 550 and 859 |

The two changes were not measured apart on `relief`. The exclusion alone explains `links`, which has backup trip, and the estimator explains the mended promises at 400 substations, where a tenth of the load is too little to
prevent relief. The sweeps of the built-in grid were made before the last restrictions of the exclusion, below. Afterward, and with the newer estimator, the three fresh cases that had gained took 196, 299 and 509 ms, and the five of the first table 221, 252, 261, 617 and 835.

**Cost.** Reserved load now mostly opens, so the amount is nearer to its limit. The slow cases of `relief` shed 97 to 105%, where they had shed 98 to 101%.
Some scenarios that already failed now fail by more. `two-trips-in-deep-fault` lost four units before, and now blacks out; see [margins-after-faster-relief.md](margins-after-faster-relief.md). `trip-after-held-loss`, which also collapses, sheds more.

## What failed

- **Excluding only in the round that brings relief** mended three of the five `links` cases, two of them only to 427 and 485 ms. Earlier rounds, with a wider estimate, had already covered those feeders.
- **Excluding wherever it added load.** It enlarged a wrong shed for an unheard island from 72 to 76 MW. A concentrator that had just reconnected excluded healthy feeders, and then shed 113%, or with a shorter readmission broke the order
  (`relays-and-concentrator-reconnect`). Hence the three conditions, and the limit of 15% of the feeders. It is also off after a split or a fault, where relays keep less well to their reach.
- **Resumed relays opened after their replacement**, in two ways: to fill the ranks below a cut-off relay (108% for 170 MW), and by the missed round once they reported again (110%, `loss-overloads-lines`). Both are barred for 1.84 s.
- **A narrower reach, weighted by probability**, was not built. For one loss of 109 MW with no unit, cut-off relays took shares of up to 103 MW, so even 85% is no bound.
- **An earlier deadline** was not built. In one trip of 103 MW, cut-off relays had evidence of -0.3 to 5 at 540 ms, where 6 is needed. Even a deadline of 400 ms would relieve at about 650 ms, and earlier releases would not keep it.

## What stands in the way

- **Whole substations.** Nobody hears them, so a crash looks the same as a cut link. With over about 17% of the loss within the reach, relief waits 1.05 to 1.3 s. In 100 `substations` runs, that was 13 of the 14 over 500 ms,
  all with the cheapest substations failed. The target of 500 ms is missed there, and on `links`, where 5 of 60 remain.
- **Low estimates.** A loss with no unit that is sized 6 to 8% low stops at 95% of that estimate. That was the one fresh `relief` run over 600 ms, and two of those five, judging by their final amounts.
- **A loss beside a failed power station** passes for that unit's trip at first: one of the five, at 627 ms.
