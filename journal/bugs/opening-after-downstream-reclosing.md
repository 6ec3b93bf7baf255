# A downstream reclosing just before an opening is logged too

- **Found by** an independent model tester of the devices. [fast-reclosing.md](fast-reclosing.md) introduced it.
- **Symptom:** With no counter, a downstream shot that ends 40 ms before a true opening gives two log entries.
- **Cause:** A flow is taken for a closing between two polls if it is shorter than their interval plus the measurement's error.
- **Failed attempt:** Contacts stay closed for 60 ms, so polls 20 ms apart were taken to miss no closing. That passed the test, but another
  model tester showed that it lost 4 of 16 true second openings on a device that scans its inputs every 0.2 s. It was undone. See [scanned-inputs.md](scanned-inputs.md).
- **Not fixable:** The manual allows contacts to be 0.5 s late. The breaker's own open-close-open sequence, on a device that scans every
  0.4 s, gives the same polls and samples. A lost opening is worse than a false one. A counter tells them apart.
- **Test:** `KnownIssueBreakerTracker.CountsOneOpeningJustAfterADownstreamReclosing`.
