# One PMU moved the fleet's frequency

An independent model tester of the devices opened 55 feeders with one falling PMU, and delayed a shed with a frozen one.
The inertia-weighted mean had no outlier rejection. `BusComparison` now excludes a bus that drifts from the median, differs on a
steady grid or repeats its reading. Low frequency also needs a low median. It needs three measured buses.
Tests: `DeficitTracker.ExcludesOneBusWithAWrongFrequency` and `SizesATripWhileOneBusIsFrozen`.

An excluded bus raised no alarm, and stayed in the coordinators' frequency trace. Its feeders now have `relay_sensor`, and the trace omits it.
Test: `OtherGridRevision.StillComparesBusesAndRaisesTheAlarmForAWrongFrequency`.

An offset under 0.1 Hz was not excluded, and the flows integrate it: a trip at that bus was sized at up to 170%. A bus that alone differs
by 0.008 Hz on a steady grid is now excluded too. Of 100 trips 0.05 to 3 s into a drift, 14 broke and 5 collapsed in a harness; now 2
and none, both within 0.25 s of the drift's start. Without a limit on each sample, the first sample of a jump excluded healthy buses of
the example grid. Test: `SizesATripWhoseBusReadsASmallOffset`.
