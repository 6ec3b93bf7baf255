# One PMU moved the fleet's frequency

An independent model tester of the devices opened 55 feeders with one falling PMU, and delayed a shed with a frozen one.
The inertia-weighted mean had no outlier rejection. `BusComparison` now excludes a bus that drifts from the median, differs on a
steady grid or repeats its reading. Low frequency also needs a low median. It needs three measured buses.
Tests: `DeficitTracker.ExcludesOneBusWithAWrongFrequency` and `SizesATripWhileOneBusIsFrozen`.

An excluded bus raised no alarm, and stayed in the coordinators' frequency trace. Its feeders now have `relay_sensor`, and the trace omits it.
Test: `OtherGridRevision.StillComparesBusesAndRaisesTheAlarmForAWrongFrequency`.
