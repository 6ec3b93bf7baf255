# Replayed clock requests moved a host's sample clock

**Found by** an independent model tester of the trip path.

**Symptom.** 20 copies of each request, 0.93 s late, put a host 465 ms ahead. A 26 MW trip then shed 7 to 10 MW.

**Cause.** The clock channel has no replay window, because a window needs the clock. Each copy got a response, and 16
displaced every true measurement.

**Fix.** Only the first response to the newest answered request is measured.

**Cost.** None.

**Tests.** `ClockFilter.MeasuresEachRequestOnce`.
