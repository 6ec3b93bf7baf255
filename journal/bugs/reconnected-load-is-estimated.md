# A relay that had just reconnected counted with an estimated load

**Found by** the `protection` sweep, seed 260020293, which shed 86%.

**Cause.** Two feeders went from 1.6 MW of load to 1 MW of export while they were cut off. They reconnected 0.13 s after a trip, and opened before the next table.
Concentrators counted the table's estimates, so 24.2 MW seemed open for a true 20.4 MW.

**Fix.** While a row is an estimate, a concentrator uses the relay's newest reported load, if that is an export. It still ignores one over 1.5 times `peak_mw`, which only a coordinator can check.
The scenario sheds 99.5%.

**Regression.** At first any reported load was used. A model tester resumed 46 paused relays at a trip, after their load had risen by 30%. They reported
their loads from before the pause, and 114% was shed. A load that has changed but still imports therefore keeps its estimate until the next table.

**Tests.** Scenarios `exporting-feeders-reconnect-at-trip` and `relays-resume-at-trip-with-risen-load`.
