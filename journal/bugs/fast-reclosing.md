# Fast reclosings were miscounted

- **Found by** a model tester of the devices, in 4 of 576 episodes, and then by a search over poll periods, phases and contact delays.
- **Symptom:** With no counter and polls 0.2 to 0.5 s apart, a 0.3 s opening, or the second opening of an open-close-open sequence, was
  not logged. A cycle that ended as a device outage did was logged twice, or not at all, in about 1 of 7,000 random sequences.
- **Cause:** The load counted only across a gap of over 0.5 s. That gap was measured on samples in one place and on polls in another, so
  late contacts could repeat a cycle in between.
- **Fix:** `CycleReconciler` compares the load's interruptions with the count once both have settled, and adds the difference if a state was
  short enough to fall between two polls. A poll that ends a gap first counts the load's cycles, and then ignores contacts that repeat them.
  No error remains in 400,000 random sequences.
- **A model tester broke the first version:** a brief flow behind a downstream recloser counted interruptions that every poll read closed. A short
  flow now counts only if the breaker was read open (`DownstreamRecloserIsNoOpeningWhileEveryPollReadsClosed`).
- **Cost:** On such a device, a downstream interruption of the whole load that is shorter than a poll interval is logged as an opening.
- **Tests:** `FastReclosingTest`.

An independent model tester then showed three entries for one opening that followed a downstream recloser's sequence: any short flow made every
interruption count. Each short state now explains at most one missed opening. Test: `OpeningAfterADownstreamRecloserCountsOnce`.

The remainder is in [opening-after-downstream-reclosing.md](opening-after-downstream-reclosing.md).
