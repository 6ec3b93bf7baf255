# A concentrator with a short gap outbid its peers

- **Found by** an independent tester of the trip path, on real processes.
- **Symptom:** One concentrator missed 85 ms just before a trip of 170 MW at a cut-off substation. It shed over 600 MW, and the grid collapsed: 2 of 40
  studies in that window. A gap of 73 ms in a short circuit opened 16 MW with no loss.
- **Cause:** A concentrator deferred only after a gap of over 100 ms. Three missed samples already spoil a step, and the longest round applies.
- **Fix:** Every missed sample counts, as does a frame that suddenly lacks over an eighth of the substations. Its weight decays with a time constant of 2 s,
  and a restart has missed every earlier sample. The sum is sent as the start of a gapless trace of the same weight, which is the field that peers already
  compare, so earlier releases understand it. A gap that all share adds the same to each, and all still decide.
- **Options:**

  | Rule | Why not |
  |---|---|
  | Treat any gap as a restart | Every concentrator would wait 100 ms after a shared gap, and that gap would hide an earlier one of a single concentrator |
  | Compare restarts first, and then gaps | A fresh gap would outbid a peer that had restarted 20 s ago |
  | Count the missed samples of the last 30 s | A fresh gap of 3 samples would outbid old ones of 4 |
  | Defer in the frame that shows the gap | Tried. At a shared gap each deferred to its peers' previous values, for 116 ms on 64 kbit/s links |

- **Also fixed:** On such links frames often come over 100 ms apart with no sample missing. Every concentrator then waited 120 to 140 ms for a baseline that it had.
  That delayed a last round past its incident in `slow-links-complete-cut-in-time`. The wait is now one frame.
- **Cost:** For about 20 s after its gap, a concentrator only forwards rounds. Its substations' other concentrators still send them directly.
- **Tests:** The scenarios `concentrator-gap-just-before-trip` and `concentrator-gap-in-short-circuit`, and
  `FrameBuilderTest.CountsSamplesWithNoReadingOrFewSubstationsAsMissed`.
