# One wrong load channel collapsed the grid

An independent model tester of the devices made one feeder read kW for MW, and 180 to 313% was shed. No load was compared with anything.

A load beyond 12 times `peak_mw` is now replaced in tables, and so in models and rounds, by the feeder's share of the measured load.
It raises `load_implausible`. The limit is that wide because scenarios may ramp a true load tenfold, so a smaller error still passes.
Test: `Tables.ImplausibleLoadIsEstimatedAndRaisesAnAlarm`.
