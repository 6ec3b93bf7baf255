# A dead substation with a commanded battery was not found

- **Found by** an independent tester of the trip path, on real processes.
- **Symptom:** 21 to 27 MW opened when a substation lost its supply, with 25 MW of load and as much from its battery.
- **Cause:** A dead island needed the live side's export to fall. With no net load there was none, so no split was found, and the battery's
  relief was replaced although its load had gone too.
- **Fix:** If a meter on the buses with no voltage reports that its unit has stopped, it is enough that no exchange remains.
- **Result:** Three studies shed 0, 10.4 and 8.7 MW for a surplus and for imports of 9.1 and 4.1 MW. Before, they shed 21, 36 and 23 MW.
- **Cost:** None measured.
- **Open:** The last is still 4.6 MW too much, which is the error of the lasting imbalance (`dead-battery-bus-is-oversized`).
- **Tests:** The scenarios `commanded-battery-bus-loses-supply` and `exporting-battery-bus-loses-supply`.
