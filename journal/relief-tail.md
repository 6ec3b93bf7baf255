# The tail of relief over real links

## Problem

The target is a p99 of 200 ms for unit trips and 350 ms for other losses. Links have 256 kbit/s, 20 ms each way and 1% loss, and a tenth of the substations
and one control centre fail at the loss. `zomara sweep --profile links` gave medians of 194 and 226 ms, and single losses took over 1 s.
We expected the reservation of silent load to be the whole tail, and planned a new contract with cut-off relays. Traces showed otherwise.

## Where the time goes

These are 46 studies of the built-in grid from seed 904000000, in ms: the median, p90 and maximum. The least time assumes one datagram of 250 bytes up and one of
130 down, and the 90th percentile of breakers that take 50 to 80 ms. A unit trip needs one sample, and another loss three.

| Stage | Least | 34 unit trips, before | After | 12 other losses, before | After |
|---|---|---|---|---|---|
| Until the first sample | 10 | 6, 17, 20 | 6, 17, 20 | 13, 17, 19 | 13, 17, 19 |
| Further samples, to confirm | 0 or 40 | 0, 140, 180 | 0, 140, 200 | 40, 60, 80 | 40, 60, 100 |
| Uplink, and the frame's wait | 28 | 52, 57, 60 | 50, 56, 60 | 53, 57, 58 | 40, 54, 57 |
| Downlink | 24 | 26, 26, 27 | 26, 26, 27 | 26, 26, 26 | 26, 26, 29 |
| Until the round that brings relief | 0 | 1, 61, 1,140 | 0, 3, 1,154 | 20, 716, 851 | 1, 4, 306 |
| Breaker | 77 | 79, 80, 80 | 78, 79, 80 | 76, 79, 80 | 78, 80, 80 |
| Relief | 139 or 179 | 194, 308, 1,314 | 171, 342, 1,300 | 226, 947, 1,060 | 206, 219, 572 |

Virtual time charges nothing for computing, so all of this is transmission, waiting and breaker travel. Two more of the 48 seeds swing apart before their loss, and are omitted.

## What changed

The first three were measured together, in the table above. Each acts on its own row.

| Change | Row | Gain |
|---|---|---|
| A substation that the newest frame lacks stays in the round, and counts as possible but not as expected | Later round | It had counted as healthy for 90 ms, so about half of the first rounds opened under 90%. Unit p90 from 61 to 3 ms |
| Only the first frame waits for a substation that has stopped | Frame's wait | 13 ms for other losses. None for trips, which that first frame decides |
| Until 95% is expected to open, unheard load is bounded at 1 standard deviation of the estimate, and not 2.5 | Later round | Other losses' p90 from 716 to 4 ms. They had stopped at 85 to 89% |
| A frame waits for all but one in 50 of the readings that stall | Frame's wait | Nothing under 50 substations. On real processes at 2,000, reports took 35 to 40 ms at the median and over 100 at p99. Its gain there was not measured by itself |
| Tables travel in fragments of up to 450 bytes | Downlink | The longest wait of a summary at 64 kbit/s fell from 149 and 173 ms to 67 and 109 on two links. Order breaks behind a table went from 3 of 20 to none of 40 |
| A standby concentrator gets only the 12% of a link that the primary leaves | Downlink | In a study of 2,000 substations, 3% of the links had queued for over 100 ms, and one round expired there |

The wider bound is a risk. It passes the tolerance only if the unheard relays all run, the estimate is high, and they oversize the loss too.
No estimate of those 12 losses was more than 1.8% high at its first round. We traced the broken scenarios among 120 `links`, 60 `cut_off` and 80 `relief` with basic wiring.
All seven broke the same promise before these changes. `substations` from seeds 721000000, 721010000 and 721020000 broke 5 of 96, against 3 reported earlier.
Two of the five were the shielded bus below, one was an estimate 15% low, and two had cut-off relays that stayed closed, one with an under-shed. None was an over-shed.

## Failures and wrong guesses

- The wider bound first applied always. With the 46 cheapest relays cut off, it added one feeder and no relief, and a cut-off relay then misjudged the fleet's shed. It now applies only if it brings relief.
- We thought that trips took two samples. Nearly all take one, so the shorter wait of later frames gains them nothing.
- The standby's small share made a cold start at 64 kbit/s take over 60 s. We blamed relays that stayed with the slow standby, and limited its answers, which was not enough.
  After 14 s every relay of a host had begun its own transfer of the model. That wait now follows the link's rate.
- A relay that opened late was taken for a false surplus, and that rule was changed to no effect. Its machine had shielded it from the phase jump, so its trace seemed quiet.
  A test against the level just before the onset mended one of two seeds. In `shielded-bus-refuses-round`, noise still hides the step.
- Stuck breakers had passed `freed-breakers-in-next-incident` only through the reservation that reopened them after their replacement. The ledger now frees them in the next incident.
- At 64 kbit/s the last round of an incident opened a feeder just over 10 s after the loss, in 1 of 20 scenarios. Its deadline now allows for the round trip.

## What stands in the way

Of 91 fresh unit trips, 81 were relieved within 200 ms, and 27 of 29 other losses within 350.

- **The tripped unit's own substation fails**, in a tenth of trips. With no meter and no relay there, a resistive fault looks the same until protection has had 0.2 s to clear it.
  That was 9 of the 10 slow trips, at 262 to 349 ms. Only a second path from the station would shorten it.
- **Failed substations hold over about 17% of the cut.** Relief and the tolerance then conflict until the reservation ends: 2 of 120, at 799 and 1,293 ms.
- **A loss beside a failed power station passes for its unit's trip**: 1 of 120, at 8 s.

Not built:

- A reach of 66% for cut-off relays, in place of 85%. It frees 2% of the loss, but one bus sizes a loss to 9%, so relays would miss the promised 60%.
- To exclude a missing substation's feeders beyond the reach. It would have freed 4 and 7 MW in those two cases, but breaks the order if the substation has only lost a datagram.
