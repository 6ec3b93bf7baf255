# A loss beside a failed power station passed for its unit's trip

- **Found by** the authors, in 1 of 120 scenarios of `links`.
- **Symptom:** The unit's output was shed, and not the larger loss. Relief took 2 to 8 s.
- **Cause:** A silent station is in one zone with its neighbours. A loss there of about 1.25 times the unit's output has the MW of its trip, because the running machine supplies the rest. Nothing else was tested.
- **Fix:** The meter has shown the unit's Mvar, which a trip would remove. Mvar that remain count against the trip. See [trip-confirmation.md](../trip-confirmation.md).
- **Result:** Of 150 such losses, 2 pass for a trip in place of 44.
- **Cost:** Losses under 80 MW that had passed for a trip of nearly their size now wait 0.2 s, as others do.
- **What remains:** A station that was silent before the loss has no known Mvar.
- **Test:** `ALossBesideAFailedStationIsNotItsUnitsTrip`.
