# A round skipped a healthy relay whose reports were late

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** the developers, on overloaded hosts: [host-saturation.md](../host-saturation.md). Rounds skipped up to 11 healthy ranks.

**Cause.** After 130 ms without a report, a concentrator took the relay as failed, and the round told it to stay closed. The table
arms it for a whole second, so that broke the order.

**Fix.** For 1 s a silent relay is unconfirmed: its load counts against the limit, and the first round that reaches its rank includes it.
If it misses that round, it is excluded and replaced as before. No round waits for it.

That alone would let a whole late substation open unseen, and be replaced too. So its load stays pending for that second, and reports that
are 0.3 to 1 s late, which were dropped, now show its openings.

**Regression.** In the `protection` sweep (seed 141000089), the 46 cheapest crashed while a large loss was held. The extra round took frequency from
48.88 to 48.79 Hz. So a silent relay is excluded as before once frequency has fallen 0.3 Hz: scenario `relays-crash-during-hold`.

**Rejected.** A longer timeout only for rounds that are not urgent. An urgent loss has time for a second round too, unless it has been held.

In 9 studies with every relay up to 100, 200 or 400 ms late, the order broke in 4 before and 1 after. Real processes, with 1,200 relays on 2 cores, kept
the order in 4 runs before and 3 after, so they show no difference. In one of the 3, a table lacked 13 relays of high rank that had not been heard for 1 s.

**Cost.** Relays that crashed 0.15 to 1 s before a round take one more round to replace, and whole substations up to 1 s from the crash.

**What remains.** A relay that gets no CPU for a round's whole lifetime cannot open in order by any rule. It is a paused relay.
A fleet that is late as a whole is in [late-fleet.md](late-fleet.md).

**Tests.** `FleetLoadTest`: `RoundIncludesAHealthyRelayWhoseReportsAreDelayed`, `ReplacesARelayWithDelayedReportsThatMissesItsRound` and
`CountsOpeningsFromReportsThatAreTooLateForAReading`.
