# A field check survived a loss that followed a larger swing

- **Found by** the authors, as the remainder of [masked-fall.md](masked-fall.md).
- **Symptom:** Restore was accepted although checked substations may have shed alone, for a loss within 16 s after a larger swing.
- **Cause:** One swing set the range of an oscillation for 16 s, whether or not it recurred.
- **Fix:** A trough of the first or second difference of frequency is a fall unless it repeats two troughs of the last 32 s. For 16 s
  after a swing that repeats nothing, each clearly smaller trough is a fall too. Of 2,000 random losses of 0.05 to 0.1 Hz, 2 to 16 s after
  a swing of up to 0.3 Hz, about 20 are missed; 1,125 were. Lasting oscillations (pure, two modes, modulated, driven by noise) void a check no more often.
- **Rejected:** Ignoring a field check for 16 s after a fall. `OscillationWithinTheSteadyBandNeedsOnlyOneFieldCheck` needs one after 2 s.
- **Cost:** The swings after a shed count as falls for 5 to 17 s. A check that is entered before their end must be repeated, and
  the 30 s for the openings that it finds begin then.
- **Open:** A loss as deep as two recent swings has the same trace as one more cycle of an irregular load (`KnownIssueFallDetector`). To count
  it would prevent every restore during such a load.
- **Tests:** `SmallerFallSoonAfterALargerOneVoidsAFieldCheck`, and in `FallDetector`: `SeesASmallLossSoonAfterALargerSwing`,
  `SeesASecondLossAtEveryDelay`, `SeesASmallLossAtEveryPhaseOfTheOscillationAfterAShed`, `SeesASmallLossInADecayingOscillation`.

**Later,** the safe reading was chosen for the open case. A trough is a cycle only if it repeats two others in interval too, within a factor of 1.5.
A third cycle counts as a fall until the fourth confirms it, and the last cycle counts once its successor is overdue.

| Share of 10 s windows that leave a field check valid, 100 seeds | Pure | Two modes | Modulated | Driven by noise |
|---|---|---|---|---|
| Before | 100% | 93% | 72% | 54% |
| With intervals and the last cycle | 100% | 92% | 66% | 44% |
| With the third cycle too | 99% | 83% | 63% | 39% |

Intervals between the deepest samples failed on a square wave, where those are arbitrary. Midpoints are used.
