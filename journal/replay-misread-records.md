# Replay missed a fall to 48.2 Hz

An independent model tester of the commands and input files found it with the released programs.

Six records of one fall printed `opened=false`, and a gap of 24 hours vanished.

- One median interval served the whole record, so a slower segment counted as gaps. A local median now applies too.
- The last sample number was not compared with the data. A truncated file is now refused.
- `S01` matched the word `s` of Hz/s, and `F012` the word `f`. Only the unit excludes now, and a bare letter ranks last.
- Minutes and day numbers were read as seconds. A named unit is converted, and an impossible rate is refused.
- Dates were ignored. A new date must now be the next day, and adds one.

The cost is that a record with any segment under 10 samples a second is refused. Interpolation still shows a step early,
and a waveform still uses one phase (`KnownIssueRecording`). Tests: tests/ops/replay/recording_test.cpp.
