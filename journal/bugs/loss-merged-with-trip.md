# A loss just after a trip was never shed

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

An independent model tester of plain losses saw 102 MW open for 125. The trip kept its telemetry's size. If the balance and the course of
frequency both end above it, 97% of their mean now replaces it. Harness: 67 of 400 broke, now 21, so this is a partial fix.
Tests: scenario `loss-merged-with-trip`, and known failure `small-loss-among-openings`.

That rule over-shed single trips after a fault or a reclosure, so it now needs one jump on a steady grid (`trip-in-swing-is-no-merged-loss`).
**Failed.** Sizing it from the course of frequency alone broke 6 of 200 instead of 22. An independent tester then showed 124 to 145% for
one trip with 5 MW of load switching, so that was undone (scenario `switching-after-trip-is-no-loss`).
After a small trip, the size can still grow by such switching (known failure `switching-after-small-trip`).
