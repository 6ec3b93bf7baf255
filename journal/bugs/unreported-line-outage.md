# Losses with an unreported line outage

**Found by** the `line_outage` sweep. In a harness with the plant, one tracker and ideal relays, 27 of 500 broke a promise that the oracle kept, 8 by a collapse.

**Causes and fixes.** In both, a loss passed for a fault and waited 0.5 s.

- The open line appears to carry Mvar. That is now removed if it explains both of its ends. Test: scenario `open-line-imitates-fault`.
- The overloaded lines absorb Mvar. Twice as much is allowed while voltage and frequency both keep falling, and a collapsing voltage postpones
  no part of the cut. Test: scenario `loss-overloads-lines`.

22 still break, 6 by a collapse. In four of those a trip of 24 to 60 MW is shed correctly, and a swing of voltage then grows for 7 to 9 s until machines slip.
The oracle's run ends without a collapse, in three of them only with 107%. In the known failure `unreported-line-outage` the oracle collapses too.

**Failed.** Counting a declining voltage as a trip's fall relieved small trips a second earlier, but kept no further promise.

## No shed avoids most collapses

In 500 further scenarios (from seed 310000000), 39 collapsed on a grid that the sweep does not class as unstable. Each was rerun on the plant alone, with no failed
relay and an ideal shed of 92, 100, 108 or 150% of each loss, commanded after 0.06, 0.26 or 1 s, and with no shed.

| Runs that survive | Scenarios |
|---|---|
| None of the 13, as in `unreported-line-outage` | 29 |
| Only with 150% | 4 |
| Only with 108% or more, or only after 0.06 s | 3 |
| With 100% after 0.26 s | 3 |

All but five of the 39 have one of the lines L02 to L05 and L27 to L30 open, which are next to the largest power station. A swing of the voltage with a
period of about 2 s then grows until its machines slip, also after the exact shed of a trip of 14 MW. That needs a redispatch, which a load shed cannot do.
