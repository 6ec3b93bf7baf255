# Replies to telemetry starved an IEC 104 master's events

**Found by** an independent tester of the formats, on real processes.

**Symptom.** A master wrote 32 outputs a second over a round trip of 250 ms. It got 1,440 confirmations in 30 s, and no
event or value.

**Cause.** Replies had priority over everything else. Each write takes two, and the link carries 48 frames a second with
`k` = 12, so their queue never emptied. Each write was acknowledged at once, so the master never slowed down.

**Fix.** Replies to telemetry have their own queue, which takes turns with events and values. Other replies keep their
priority, because an interrogation's confirmation must precede its data. With over 32 of those replies waiting, the link
withholds its acknowledgements, for at most t2, so the master's own window limits its writes.

**Rejected.** Taking turns alone: the queue would still grow, until its limit closed the connection after about half an hour.
Omitting ACTTERM: masters are configured to expect it.

**Cost.** On such a link the master's telemetry is slower than once a second. The manual gives the `k` that a link needs.

**Test.** `ControlTest.TelemetryThatExceedsTheLinkIsSlowedAndStarvesNoEvent`.
