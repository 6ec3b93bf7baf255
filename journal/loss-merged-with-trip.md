# A loss just after a trip was never shed

An independent model tester of plain losses saw 102 MW open for 125. The trip kept its telemetry's size. If the balance and the course of
frequency both end above it, 97% of their mean now replaces it. Harness: 67 of 400 broke, now 21, so this is a partial fix.
Tests: scenario `loss-merged-with-trip`, and known failure `small-loss-among-openings`.

That rule over-shed single trips after a fault or a reclosure, so it now needs one jump on a steady grid (`trip-in-swing-is-no-merged-loss`).
The balance takes much of the hidden loss for errors of its coefficients, so the size is now 97% of the course of frequency alone.
Harness: 22 of 200 broke, now 6. `small-loss-among-openings` is an ordinary scenario.
