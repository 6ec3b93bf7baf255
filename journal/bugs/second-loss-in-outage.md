# A second loss during a short outage was under-shed

Superseded by the [measured decision](../measured-decision.md): the code that this entry describes is [deleted](../old-decision-removal.md).

**Found by** an independent model tester of the shed, in virtual time.

**Symptom.** With the network or the process bus down for 0.1 to 1.2 s, promise 1 broke in 4 of 200 single losses, and in 59 of
160 pairs of losses. Most were under-shed, down to 56%.

**Causes.**
- After 240 ms without a merged load, a concentrator discarded every disturbance, because it might have missed openings. In an outage
  of all concentrators it has missed none: the first reports show every breaker that has moved.
- A loss in the outage then counted only if it was a trip and the incident's only loss. Any other was left to the frequency rules,
  which shed 80% of a lower bound. Jumps were also ignored for 160 ms after an outage in which nothing had happened.
- A step with no flows that telemetry had named got a prior of 0 ± 2 MW, so the next step was sized at the sum of both.
- To restore the order, a round could add a whole held loss, although cut-off relays had already shed it: 142% in `outage-ends-at-trip`,
  once an outage's loss was held.

**Fix.** Each `ShardLoad` says when its sender read the newest movement that it no longer lists. The incident is discarded only if that
was during the interruption. An outage of up to 3 s across which the grid has changed is one unlocated disturbance, like a line fault.
The balance and telemetry size it, and the course of frequency bounds it. The governors' model runs through the outage on interpolated
frequency, and a trip that telemetry shows during an outage is matched after it.

| Studies with an outage of 0.1 to 1.2 s | Promise 1 broken before | After |
|---|---|---|
| 100 pairs of losses, which guided the fix | 46 | 4, at its first version |
| 80 fresh pairs | not run | 3 |
| 80 fresh single losses | not run | 3 |
| 100 single losses with the outage up to 6 s later | not run | 0 |

200 `protection` seeds gave the same incidents as before.

**Cost.** One more field in `ShardLoad`. With a concentrator of an earlier release present, the incident is discarded as before.

**Regression.** A second trip of 100 MW, unshed for 0.9 s, left the voltage swinging from 0.83 to 1.19 pu, and was sized at 160 MW. Near the minimum
frequency a round keeps only one standard deviation under the estimate, so 127% was shed, against 110% before the fix. An outage's size now keeps 2.5
until telemetry gives it. That left 115%: [swing-after-outage.md](swing-after-outage.md).

**What remains.** An outage hides the change of the angles, and so that of the line losses. A loss with no unit in it can be sized 15% short.

**Tests.** Scenarios `second-trip-in-short-network-outage`, `loss-after-quiet-outage`, `loss-in-process-bus-outage`, `loss-at-end-of-outage`,
`small-second-loss-in-outage` and `trip-after-trip-in-outage`. `leader-missed-openings` checks that a concentrator with an incomplete ledger sheds nothing again.
