# Cut-off relays stayed closed after a loss that they had measured

Superseded by the [local decision](../local-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** the `blackout`, `cut_off` and `events_faults` sweeps. A throw-away harness ran the plant with one decision for each bus,
either in a closed loop or against the fleet's recorded openings. Its seeds guided the work.

| Cause | Fix |
|---|---|
| A loss and its shed step the voltage down and up. That passed for a line fault, after which a return is likely | Each fit is solved with and without the fault |
| A return in the future, or with a ramp past 1.5 s, explained any misfit | The second step must have been measured, and a return ends by 1.5 s |
| A shed was one step of the whole loss, so several rounds fitted a return better | Parts of it may come 0.35 and 1 s later |
| A shed inside the fault, or with no jump of phase, let G01 explain 68 MW | Both are unlikely now |
| A small unit that fitted worse won, because its responses vary less | That penalty counts 60% |
| After a partial return the relay opened nothing | It opens within the rest |
| A bus that sized 42 MW under 38 MW opened nothing | It acts from 27 MW, and the fleet reserves silent relays from 22 MW |
| Beside the tripped unit, a poor fit was rejected at 49.2 Hz | A lasting deep fall allows twice the error |
| The first openings started another fall, whose fit replaced the incident. Top-ups then came after 10 s | That fit is ignored |
| G03 taken for G04 left relays closed at 58% | The share is 76%, from 72% |
| A relay that had reconnected compared the whole loss with a table planned after the shed, and opened rank 181 | Such a table opens nothing |

Buses that stay closed within 60% of a loss in a fault went from 4.5 to 1.8% for trips, from 17 to 10% for other losses, and
from 23 to 12% after a partial return. The penalty alone halved the first figure.

**Failed attempts.** A larger error for medians that contain a jump, half the weight for every measurement, a separate error for
the return, and a slower shed for losses with no unit gained nothing. Starting the search at the first jump misdated losses in
a fault, so that applies only in a swing. A third top-up at 9.7 s added to the fleet's last round. Allowing a late fleet a remainder
of 21% left a shed with no network at 83%.

**Regressions of the first version,** found by an independent model tester and the `protection` sweep. Buses took trips of 16 to 20 MW for 27 MW,
and opened after they had been replaced. The lower limit now needs a median of 27 MW, or 32 MW after a prompt shed, and no signature under 20 MW.
Test: `cut-off-relays-oversize-a-small-trip`.

**Cost.** Crashed relays are replaced after 1.9 s from 22 MW, in place of 32 MW. More buses pass a late fleet's first round:
7.4% for a trip in a fault, from 7.0%, and 27% after a partial return, from 22%.

**Tests.** Scenarios `cut-off-relays-undersize-a-small-loss`, `cut-off-relays-see-a-partial-return`, `cut-off-relays-small-second-trip`,
`blackout-shed-resembles-a-return`, `blackout-openings-are-no-further-loss` and `blackout-smallest-promised-loss`.

**Fresh seeds show no gain in whole studies.** From 160010000, 6 of 150 `blackout` scenarios broke before and after. From 160000000,
22 and 21 of 150 `cut_off` ones did. Fewer relays stay closed, but wrong amounts and low nadirs remain. Three of those are losses with no
unit after a manual shed, of which a half to two thirds is shed: `blackout-loss-after-manual-shed`. By reading, the relay takes them for
returning load. No fix was tried.
