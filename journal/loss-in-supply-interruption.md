# A loss during a supply interruption was over-shed

**Found by** an independent tester, just after [the final measurement](final-measurement.md) was added: 134% on real processes, and 268% in a study.

**Cause.** The dead bus's decaying frequency was integrated into its angle, which falsified the line losses of every later measurement.

**Fix.** Line losses over a quarter of the loss are left out. The final measurement is limited by the present imbalance, which uses no
earlier angle. A reported trip that the balance first overread keeps its telemetry. Test: scenario `trip-in-supply-interruption`.

**What remains.** The playback has the same wrong angle, so a loss with no unit can end at 89% (known failure `loss-in-supply-interruption`).
An interruption 0.3 to 2 s after such a loss is still sized as its growth, at up to 147% (`supply-interruption-after-loss`). The fix to try is to undo
a bus's drift of angle when it is excluded.
