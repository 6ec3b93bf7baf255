# A sag beside a trip passed for a second trip

- **Found by** the lead developer's sweeps of the small island with no meters.
- **Symptom:** A unit trips within 70 ms of the start of a shallow sag. Two units' output is shed, and the grid can collapse.
- **Cause:** On four buses, no bus without a unit shows the sag. Its flows fit a second trip with log odds of 15 to 30, so both trips can become certain.
  The release of one doubtful trip also released every other of its step.
- **Fix:** On a grid of up to 8 buses, the smaller of two trips that are inferred together, with a dip of over 0.1 pu, waits until the rotors supply 40% of what is still unshed.
  The larger one is shed at once, which the island survives in both cases.

  | Fresh variants, no meters | Before | After |
  |---|---|---|
  | 120 trips in the first 70 ms of a sag | 10 broken: 4 over 51 Hz, 3 collapses | 8 broken: 1 over 51 Hz, no collapse |
  | 40 real pairs of trips within 50 ms, which are half of the generation | 2 under 48.8 Hz | 6 under 48.8 Hz; no collapse |

- **Failed:** Holding only doubtful trips left 5 of 6 collapses in the 100 variants that guided the work. A window that included the first shed's phase jump left 4. The chosen rule leaves 2.
  On every grid, the rule took three real trips of the built-in grid over 51 Hz or otherwise broke them, in three scenarios.
- **Still open:** In one of those 2, a top-up adds the sag's own relief of load, and the clearing is then taken for a new fault.
- **Cost:** The second row of the table. No single trip is later.
- **Tests:** The scenario `small-island-trip-in-sag-is-oversized`, and the expected failure `small-island-trip-at-start-of-sag`.
