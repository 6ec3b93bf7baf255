# A PMU's data was decoded with its old configuration

- **Found by** an independent model tester of the devices, by reading. Unit tests confirm it.
- **Symptom:** A spontaneous PMU that restarts with other channels or scales was misread until its next CFG-2 frame, up to a minute. In a
  stream of several stations, one station's configuration flag hid another's.
- **Cause:** Only a change of the combined flag discarded the decoder.
- **Fix:** Data after 2 s of silence discards it too, and so does a change in the number of flags.
- **Cost:** After such a silence, a spontaneous stream has no samples for up to a minute, with `stream_fault`. Its relays still follow rounds.
- **Rejected:** Keeping a CFG-2 frame that directly precedes a change of the flag. Both recur each minute, so it can be the old one.
- **Tests:** `SpontaneousStreamNeedsItsConfigurationAgainAfterASilence`, `OneStationsConfigurationFlagDoesNotHideAnothers`.
