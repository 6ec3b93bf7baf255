# Lines that reclose after 0.1 s are treated as a split (open)

- **Found by** an independent tester of the trip path, on real processes.
- **Symptom:** G04 is tripped and 82 MW opens in a grid that is whole again.
- **Cause:** The split is declared 0.1 s after the opening, from samples before the reclosing. The round and the trip are sent at once, and
  nothing checks that the slip persists.
- **Not tried:** Delaying the first commands. That slows the relief of every real split, and only moves the dead time at which this occurs.
- **Test:** The expected failure `lines-reclose-as-split-is-declared`.
