# One wrong load channel collapsed the grid

An independent model tester of the devices made one feeder read kW for MW, and 180 to 313% was shed. No load was compared with anything.

A load beyond 12 times `peak_mw` is now replaced in tables, and so in models and rounds, by the feeder's share of the measured load.
It raises `load_implausible`. The limit is that wide because scenarios may ramp a true load tenfold, so a smaller error still passes.
Test: `Tables.ImplausibleLoadIsEstimatedAndRaisesAnAlarm`.

## Errors under twelvefold

A limit alone cannot separate a tenfold error from a true tenfold ramp, but generation can. `LoadValidator` compares the change of all
readings beyond `peak_mw` with the change of unit telemetry, since the newest table before that change. An absolute balance was rejected:
unmetered sources of 200 MW hide any one feeder. The first version chose a new baseline as soon as generation had followed a true step. That
table held the estimate and the new generation, so the step was contradicted again; the baseline now lasts until the result is final.

**Cost.** A true step beyond `peak_mw` is estimated until telemetry follows it, plus 3 s. Three tests that doubled a load now raise
generation with it. Tests: `LoadValidation`, `FirstTable.ExcludesALoadThatIsWrongFromTheStart`.

An independent model tester then showed that true loads were rejected: 116 to 160% was shed after swings of 30%. The limit fell to 1.2 with the fleet's median, and
load switching or line losses supplied the imbalance. The limit is now at least 1.5, and under 2.5 only a step at a single bus is compared.
A drift therefore passes up to 2.5. Tests: `AcceptsARiseAtSeveralBusesWhileUnmeteredLoadFalls`, `AcceptsAnOrdinarySwingAgainstTheFleet`.
