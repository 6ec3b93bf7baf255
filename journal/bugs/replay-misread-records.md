# Replay missed a fall to 48.2 Hz

An independent model tester of the commands and input files found it with the released programs.

Six records of one fall printed `opened=false`, and a gap of 24 hours vanished.

- One median interval served the whole record, so a slower segment counted as gaps. A local median now applies too.
- The last sample number was not compared with the data. A truncated file is now refused.
- `S01` matched the word `s` of Hz/s, and `F012` the word `f`. Only the unit excludes now, and a bare letter ranks last.
- Minutes and day numbers were read as seconds. A named unit is converted, and an impossible rate is refused.
- `Time (cycles)` was read as seconds too. A unit that counts cycles, samples or ticks is now refused.
- A second tester found that `FNOM (Hz)` was taken for the measurement. A constant channel now yields to one that varies.
- The relay took values rounded to 0.1 Hz for a stuck sensor. Such a record is now refused. A limit on the smallest step
  was tried first: it refused clean ramps at 10 samples a second, and missed a slow fall in steps of 0.02 Hz.
- Dates were ignored. A new date must now be the next day, and adds one.

The cost is that a record with any segment under 10 samples a second is refused.

A waveform used one phase, so a fault on that phase blocked the relay by undervoltage. It is now the positive sequence.
Phases are recognized by their angles, not by their names: `V1`, `V2` and `V3` can be three phases or three buses.

That interpolation shows a step early cannot be fixed. The samples (0 s, 50 Hz) and (0.1 s, 49 Hz) are those of a step at
any time between them, and of a ramp. The expected-failure test demanded 50 Hz at 0.02 s, and `ResamplesRampAtEveryRate`
demands the ramp for such samples, so the first was removed. Holding each value would turn a ramp into jumps.

Tests: tests/ops/replay/recording_test.cpp.
