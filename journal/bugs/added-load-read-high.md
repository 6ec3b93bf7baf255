# Added load read 16% high

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** a unit test: 100 MW of added load, as when generation behind the meters stops, read 110 to 116 MW at 4 of 8 buses.

**Cause.** The change of line losses was computed for a source that had been exporting from that bus. Added load raises the losses instead.

**Fix.** If the units' telemetry covered the load before the step, no source over a tenth of the load existed, and the step is added load.
Of 500 losses of a true source, 9 broke a promise before and after. Test: `DeficitTracker.SizesAddedLoadWithinTheTolerance`, now also with a lower limit.
