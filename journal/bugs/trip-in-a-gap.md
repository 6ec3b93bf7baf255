# A trip at the end of a gap in the samples was under-shed

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** an independent tester of the trip path, who dropped the whole process bus for 0.7 s. A trip within that time, or up to 0.13 s
after it, shed 63 to 87%. In studies it was as little as 31%.

**Cause.** The jump is lost in the gap. The tracker also discarded the trip's telemetry, because the gap might have hidden its shed, so only the frequency rules acted.

**Fix.** The trip counts once telemetry shows it, if the known openings and the measured imbalance add up to its output. They do not if
openings were missed. Of 24 studies with gaps of 0.06 to 1.5 s, 10 had a wrong amount before, and 1 after (111%, after a gap of 60 ms).
The tester's case then shed 99%.

**Regression.** An independent tester added a loss just before that telemetry. Its jump was discarded as a part of the first trip, and frequency fell to 48.64 Hz.
While a jump is unsized, the trip in the gap is now left to the frequency rules: scenario `second-trip-after-process-bus-outage`.

**Order.** Until telemetry arrived, relays shed a large trip alone and out of order. The concentrators left it to them, although they lacked the samples too.
Concentrators now send summaries and rounds again from an emergency, and measure the imbalance on a shorter window instead of waiting 0.5 s for one clear of the gap.
A relay with a gap of its own waits for them until 49.19 Hz. Of 173 studies of large losses with an outage, 12 broke a promise before and 7 after.
A loss with no unit is sized as in [second-loss-in-outage.md](second-loss-in-outage.md).

**What remains.** An outage of every relay's samples exceeds the fault budget. Shorter ones are in [short-outage-breaks-order.md](short-outage-breaks-order.md).

**Tests.** Scenarios `trip-after-process-bus-outage` and `large-trip-in-process-bus-outage`.
