# A loss during a supply interruption was over-shed

**Found by** an independent tester, just after [the final measurement](final-measurement.md) was added: 134% on real processes, and 268% in a study.

**Cause.** The dead bus's decaying frequency was integrated into its angle, which falsified the line losses of every later measurement.

**Fix.** Line losses over a quarter of the loss are left out. The final measurement is limited by the present imbalance, which uses no
earlier angle. A reported trip that the balance first overread keeps its telemetry. Test: scenario `trip-in-supply-interruption`.

**Second fix.** The playback still had the wrong angle and voltage, so a loss with no unit ended at 89 to 147%. The plan was to undo the
drift once the bus was excluded, but by then its machines' exciters have wound up too. `InterruptionFilter` instead drops a bus within
two samples: its voltage has fallen by 3%, and no neighbour's by a tenth of that. A fault or a loss always moves a neighbour.

In a harness with the plant, one tracker and ideal relays, 200 random losses within 2.5 s of an interruption broke 14 promises before and none after.
Tests: scenarios `loss-in-supply-interruption` and `supply-interruption-after-loss`. The cost is that such a bus merges with its neighbours.
