# Relays with no network that open with no loss

## Problem

With no network, 50 of 1,080 short circuits and line switchings with no loss opened a feeder, and two of them then collapsed. A further 120 pass a limit with no shed, and do not count.

## Method

A throw-away harness ran the plant, one decision for each bus, the fixed stages and the verdict, with cached models. It took 0.5 s a run. It also ran beside a scripted fleet, and with no shed.
The faults are draws of `short_circuits` on 24 dispatches. Seeds from 902,000,000 guided the work, and 14 dispatches from 902,000,200 did not.

| The first false step | Share of the openings |
|---|---|
| A reclosing or a line's closing in the swing of the first event, which the filter takes for a trip | About a third |
| A weak resistive fault and its clearing, taken for a trip of 30 to 95 MW and its shed | About a quarter |
| The emergency rule, at a machine that swings by 0.5 Hz or in a fault that draws over 150 MW | About a fifth |
| The fall rule, 1.72 s after a long fault, while the exciters swing the load by 5% | About a sixth |

## Each change

The count is of those 50 and 12 near misses, with one change removed from the set. It was 25 with all of them.

| Removed | Scenarios that open | Kept |
|---|---|---|
| 9 less evidence for an onset in a swing | 35 | Yes |
| The fall rule's allowance for the voltage's swing | 30 | Yes |
| No early emergency after a crest of 0.1 Hz | 29 | Yes |
| 120 tracks of faults and lines, for 40 | 28 | Yes: a dropped rival had become evidence for a loss |
| No anticipated fall in an overvoltage | 27 | For 240 ms after a clearing. Longer, it delayed a weak area's shed |
| Evidence of 6 for *whole*, unless the loss is urgent | 26 | Yes: those openings were the largest |
| A lower prior for a shed at 240 to 400 ms | 26 | No |
| Wider margins for the tracks of faults | 26 | No |
| Less evidence for a loss under 36 MW | 25 | No |
| The median frequency, for any low sample, as a sign of a missed shed | 25, and 2 more near misses | Yes |

On the fresh dispatches, 15 of 630 opened and none collapsed. That is 2.4%, against 4.6% before. Ending the anticipated fall in the swing before a reclosing removed the collapse of `blackout-reclosing-imitates-loss`.
Of 108 trips at a clearing with no network, 28 broke a promise, against 27. Twenty passed 48.8 Hz, against 17.

## What one bus cannot tell

A trip with its shed and a resistive fault with its clearing both draw power for 0.1 s. A cut-off relay must open for the first and not for the second, so one limit on the evidence trades the two errors.
These are the 210 hardest of the 1,200 faults, and the buses at trips under 85 MW beside a fleet, at 1 s.

| Limit | Faults in which a bus passes it | Buses that miss a trip |
|---|---|---|
| 3 | 30 | 0.3% |
| 6, as kept | 21 | 0.4% |
| 9 | 18 | 1.2% |
| 12 | 9 | 2.6% |

No variant of the filter left that curve by much. Training only nearly resistive faults gave 11 at 2.6%, and a wider beam 10 at 1.4%. This is a limit of these filters, and no proof for every one.
A second source would end it, such as the tripped unit's status on a path that does not fail with the network.

## Failures and wrong guesses

- **Evidence of 12 for every *whole*** made relays open a weak area's loss at different times. That trial also let any loss with no unit reverse late. Five of 240 plain losses broke a promise, against none, and one collapsed.
- **No emergency before a fault could have cleared** only moved those openings later. With it and the other changes of the emergency, 4 more of 90 splits collapsed.
- **No anticipated fall for 200 ms after a clearing** broke 34 trips at a clearing, against 28.
- **A window of 0.8 s for a lasting deficit** changed nothing. The fault's own aftermath lasts longer.
- **The range of frequency before an onset** also took the steady rise after a drop of load for a swing. Its curvature does not, and removes as many false openings.
- **The governors' model** was suspected of the over-sheds after a late first step. Its response explained none of a check's error.

## Generation that returns

In 42 faults whose generation returned, 363 of 1,680 buses took a share. Most read the start of a gradual return as a fleet's small shed. Holding such a step until 1.72 s left 210, and a lasting share of 0.6, for 0.4, left 178.
Neither was kept. Another 103 buses are too distant to see the sag, and open the whole loss. Once any relay has opened, each one within 60% must, so a hold that only some keep broke `cut-off-relays-shed-for-returning-generation`.

## The remainder of a loss with no unit

Over 101 later checks, the mean of all buses' measurements erred by 6.9 ± 4.7% of the loss, and the filter's surplus explained it with a coefficient of 0.94. The code gave that surplus a weight of 0.4, because one
bus's value is noisy. But those errors cancel in the load that all relays open. With the whole weight, the remainder errs by 4.2%, against 4.6%. Narrower errors for the surplus or the measurement gained 0.3% for trips and lost as much here.

## Opening before a round

A connected relay still opens nothing before its first summary: 0% of the MW in 12 `relief_latency` studies from seed 902,300,000, whose median relief was 201 ms. A round with a 100 ms round trip arrives at the seventh sample, 140 ms after the loss. Main protection clears a fault in 60 to 150 ms, so until then no
rule on one bus can tell the two apart. Even at 400 ms, 34 of the 1,200 faults pass the evidence of 3 somewhere. An earlier [trial](local-decision.md#opening-before-a-slow-round) opened up to 29% of the MW locally, gained 1 ms of relief, and opened for faults.

## The default standalone loss

A quarter of it is the imbalance that shows a missed shed. On 4,000 MW that was 10 MW, which is within the wander of the load. The default is now at least four times that wander, which is 4% of the load.
Of three faults at stations of a grid of 400 substations, one made two buses take a step 5 s later with 40 MW, and none did with the new default.

## Whole studies

With neither meters nor backup trip, on 32 seeds from each of 721,000,000, 721,010,000 and 721,020,000, `cut_off` broke 9 of 96 and `blackout` 3. Before, it was 7 and 3. These changes did not lower those rates.
