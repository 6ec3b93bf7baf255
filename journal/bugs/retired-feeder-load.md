# A retired feeder kept an estimated load

- **Found by** reading. The test reproduced it.
- **Symptom:** The table and its total kept the feeder's last load without limit, although the status totals omitted it.
- **Cause:** It was planned like any unheard feeder, whose estimate follows the previous table.
- **Fix:** Its load is 0. If it still carries one, that is unmetered load, as in a deployment that starts with it retired.
- **Test:** `RetiredFeederHasNoEstimatedLoad`.
