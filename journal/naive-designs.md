# Naive designs

Three switches reproduce known failures, so that tests can show them gone. `scenarios/naive/` has a
file for each, and [docs/studies.md](../docs/studies.md) has their results.

`naive_independent_shares` makes each relay act on its own RoCoF, and take a new reading every 60 ms
without waiting for other relays' breakers. On 64 large trips its mean over-shed was 15.7%, against
13.3% for `local_rocof`, which waits. So most of its error is the disagreement between readings: the
phase jump of the first openings usually spoils the second reading. With a reading every 40 ms,
before any breaker opens, the G01 trip over-shed so far that other units tripped. That leaves no
single deficit to compare with, so the period stays at 60 ms.
