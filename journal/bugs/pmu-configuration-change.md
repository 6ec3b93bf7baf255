# A PMU's data was decoded with its old configuration

- **Found by** an independent model tester of the devices, by reading. Unit tests confirm it.
- **Symptom:** A spontaneous PMU that restarts with other channels or scales was misread until its next CFG-2 frame, up to a minute. In a
  stream of several stations, one station's configuration flag hid another's.
- **Cause:** Only a change of the combined flag discarded the decoder.
- **Failed attempt:** Discarding it after any silence of 2 s. That was worse than the bug: a model tester showed a blackout,
  because a network outage of 2.5 s left every relay without samples for up to a minute.
- **Fix:** Only a feeder whose voltage or load has changed by over 30% across the silence, other than to no load, waits for the CFG-2 frame.
  A change in the number of flags discards the decoder.
- **Cost:** A true change of that size costs that feeder its samples for the minute, with `stream_fault`; its relay still follows rounds. A smaller
  error lasts until the next CFG-2 frame.
- **Second fix:** The limit is 10%, a shed's tolerance, and grows to 30% over a silence of 2 minutes, as loads can
  (`RejectsASmallChangeOfScaleInASpontaneousStream`).
- **Not fixable:** After 2 minutes, a scale that is 20% higher and a load that is 20% higher give the same bytes. The second
  must be used: that is the failed attempt above.
- **Rejected:** Keeping a CFG-2 frame that directly precedes a change of the flag. Both recur each minute, so it can be the old one.
- **Tests:** `SpontaneousStreamNeedsItsConfigurationAgainAfterAJumpInASilence`, `OneStationsConfigurationFlagDoesNotHideAnothers`.
