# A downstream reclosing just before an opening was logged too

- **Found by** an independent model tester of the devices. [fast-reclosing.md](fast-reclosing.md) introduced it.
- **Symptom:** With no counter, a downstream shot that ended 40 ms before a true opening gave two log entries.
- **Cause:** A flow was taken for a closing between two polls if it was shorter than their interval plus the measurement's error. But
  contacts stay closed for at least 60 ms, so polls 20 ms apart miss no closing.
- **Fix:** A flow hides an opening only if over 60 ms passed from one poll's request to the next one's response. The rule for
  `unobserved` already used that limit.
- **Cost:** None within the documented 60 ms.
- **Not fixable:** With slower polls, the breaker's own open-close-open sequence with late contacts gives the same polls and samples.
  See [inherent-limits.md](inherent-limits.md). A counter tells them apart.
- **Tests:** `CountsOneOpeningJustAfterADownstreamReclosing`, and the same name with `WithSlowPolls` in `KnownIssueBreakerTracker`.
