# A loss just after a trip was never shed

An independent model tester of plain losses saw 102 MW open for 125. The trip kept its telemetry's size. If the balance and the course of
frequency both end above it, 97% of their mean now replaces it. Harness: 67 of 400 broke, now 21, so this is a partial fix.
Tests: scenario `loss-merged-with-trip`, and known failure `small-loss-among-openings`.

That rule over-shed single trips after a fault or a reclosure, so it now needs one jump on a steady grid (`trip-in-swing-is-no-merged-loss`).
