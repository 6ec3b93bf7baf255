# Losses with an unreported line outage

**Found by** the `line_outage` sweep. In a harness with the plant, one tracker and ideal relays, 27 of 500 broke a promise that the oracle kept, 8 by a collapse.

**Causes and fixes.** In both, a loss passed for a fault and waited 0.5 s.

- The open line appears to carry Mvar. That is now removed if it explains both of its ends. Test: scenario `open-line-imitates-fault`.
- The overloaded lines absorb Mvar. Twice as much is allowed while voltage and frequency both keep falling, and a collapsing voltage postpones
  no part of the cut. Test: scenario `loss-overloads-lines`.

22 still break, 6 by a collapse. In four of those a trip of 24 to 60 MW is shed correctly, and a swing of voltage then grows for 7 to 9 s until machines slip.
The oracle's run ends without a collapse, in three of them only with 107%. In the known failure `unreported-line-outage` the oracle collapses too.

**Failed.** Counting a declining voltage as a trip's fall relieved small trips a second earlier, but kept no further promise.
