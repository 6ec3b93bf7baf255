# A split omitted an unmetered source in the smaller island

- **Found by** an independent tester of the trip path, on real processes.
- **Symptom:** With 15 MW of unmetered generation in the exporting island, that island collapsed and the other shed 81% of its import.
- **Cause:** The balance shares its mismatch by variance, so nearly all of the source went to the larger side. The correction from the
  balance after the split applied only to a mismatch that was known to be uncertain. From about 30 MW, the same error hid the end of the
  exchange, which that correction needs.
- **Fix:** If one island still seems to export what the other seems to import, that amount is the misplaced source. It corrects both sizes,
  and the search for the end of the exchange. It must be within the bound on unmetered generation.
- **What failed:** Requiring only opposite signs. A false trip of 33 MW in one island, and 7 MW less line loss in the other, then shed 146%.
- **Result:** In 10 studies with 8 to 60 MW in the exporting island, the other island sheds its import. Two still collapse: their surplus is 25 MW
  more than their largest unit, and one slow machine remains. Two more miss a frequency limit.
- **Open:** With no meters, the units' models are too inexact to show 15 MW.
- **Tests:** `split-with-small-unmetered-source` and `split-with-large-unmetered-source` with full wiring.
