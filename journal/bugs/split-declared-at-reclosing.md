# Lines that reclose after 0.1 s are treated as a split (open)

- **Found by** an independent tester of the trip path, on real processes.
- **Symptom:** G04 is tripped and 82 MW opens in a grid that is whole again.
- **Cause:** The split is declared 0.1 s after the opening, from samples before the reclosing. The round and the trip are sent at once, and
  nothing checks that the slip persists.
- **Why no check can help:** The round and the trip are commanded at 2.108 s, and the lines reclose at 2.110 s. Until then the samples are those of a lasting split.
  Breakers take 50 to 80 ms, so any time of decision has a dead time at which its commands land in a whole grid.
- **Why the trip stays:** The tripped 70 to 80 MW balances the 65 MW that opens in the other island. In 24 studies with random dead times, no frequency limit was passed:

  | Dead time | Studies | Result |
  |---|---|---|
  | 40 to 80 ms | 7 | Nothing opens. |
  | 100 ms | 4 | The unit is tripped with no surplus, and the order breaks. |
  | 160 to 250 ms | 8 | The trip is right when it happens. The amount misses the tolerance of one of the incidents. |
  | 300 to 400 ms | 5 | Every promise holds. |

- **Not tried:** Delaying the first commands. That slows the relief of every real split, and only moves the dead time at which this occurs.
- **Test:** The expected failure `lines-reclose-as-split-is-declared`.
