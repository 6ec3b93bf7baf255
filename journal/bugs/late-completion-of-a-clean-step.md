# A loss together with a trip was completed too late

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** the lead developer, as a regression against 0.2.0 on the small island: frequency recovered late. The part beyond the unit's output took
the error of the measured deficit, 15% at first, although the playback of a single clean jump had 3%. If the measurement reaches that size, the
playback's error now applies. Test: scenario `small-island-loss-with-trip`.
