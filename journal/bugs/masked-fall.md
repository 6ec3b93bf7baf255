# Restore was accepted after a fall that was masked or unobserved

- **Found by** the authors, as the remainder of [unseen-shed.md](unseen-shed.md). Tests of the coordinators reproduced all three cases.
- **Symptom:** Restore was accepted although cut-off substations may have shed alone: during an oscillation, within 3 s of a restore
  step, or before the leader restarted.
- **Cause:** Every fall within 16 s of another, or 3 s of a step, was ignored. Relays vouch for the steady band across a restart, but not for
  falls inside it. A restarted leader also gave unheard feeders no load, so they could cover no loss.
- **Fix:** Every fall voids older readings. A field check survives only swings within the range of the last 16 s, in frequency and in its
  first and second differences. A step explains only the rate of its own pickup. A gap in the trace is a fall, and an unheard feeder has its `peak_mw`.
- **Rejected:** Letting every swing void a field check. No restore would be possible during an oscillation, which can last for hours.
- **Cost:** While the cheapest substations are unreachable, a restart of the leader, or a sudden change of half of the smallest fall,
  needs a new field check. [loss-after-swing.md](loss-after-swing.md) covers a smaller loss after a larger swing.
- **Tests:** `FallDetector` (480 combinations of amplitude, period and phase), `RestoreNeedsTheCheapestBreakersReadAfterAFallDuringAnOscillation`,
  `RestoreNeedsTheCheapestBreakersReadAfterAFallThatPrecededARestart`, `LossDuringAnOscillationVoidsAFieldCheck`, `RestoreStepExplainsOnlyAFallOfItsOwnSize`.
