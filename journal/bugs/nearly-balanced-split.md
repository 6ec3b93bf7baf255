# A nearly balanced split was shed by several times its import, or tripped a healthy unit

- **Found by** an independent tester of the trip path, on real processes, on the small island.
- **Symptoms and causes:**

  | Symptom | Cause | Fix |
  |---|---|---|
  | 4 to 7 MW opened 1.9 s after a split with an import of 1 MW | One station alone slips too slowly to be found, and is excluded as a failed sensor. Its model then jumped by 0.4 Hz to the neighbours' frequency, and that swing was a step of 8 MW | A model counts as upset from its bus's exclusion, in proportion to that jump |
  | Armed units were run back by 4 MW for a surplus of 0.5. Feeders opened, and then a unit was tripped | Unmetered generation may be on either side, so the split was sized at 4.3 ± 3 MW. The forecast never compared that with frequency | The surplus is at most 1.25 times what the RoCoF shows, plus the load of an overvoltage |
  | A later loss in the other island was shed by 130 to 145% | The same 4.3 MW was its import, and was added to the loss | A split that is found over 0.36 s late takes its size from the swing equation, if that has under half of the error |

- **Result** on fresh variants:

  | Family | Before | After |
  |---|---|---|
  | 40 random splits within 4 MW of balance, in each wiring | 17 of 80 broken: 11 over-shed, 2 false openings | 4 of 80, which recover late |
  | 20 splits with armed units and a source that is lost later | 17 broken, 6 with a tripped unit | 1, which recovers late; no unit tripped |
  | 50 splits with armed units and up to 9 MW of surplus, for the second fix alone | 17 broken | The same 17 |

- **Failed at first:** The first and third fixes also acted in pole slips, where buses are excluded and splits are found late too. They moved the sizes of about a dozen known collapses,
  some for the worse. They now need steady machines and a small imbalance. The table was measured before that.
- **Still open:** A lone station with an import of 1 to 2 MW is not found as an island, so only its fixed stages act.
- **Cost:** None measured. A split that is found at once is sized and commanded as before.
- **Tests:** The scenarios `balanced-split-is-shed-late` and `loss-after-balanced-split-is-oversized`, and `SplitStudyUnits.NearlyBalancedIslandShedsNothingAndKeepsItsArmedUnits`.
