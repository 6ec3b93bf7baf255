# Routing reports and tables through concentrators

## Problem

Losing one concentrator must not make a healthy relay look silent, even briefly, and reports are already
500,000 a second in the largest fleet.

## Reports

Three options were considered, and only the last was built.

| Option | Datagrams for each sample | After a concentrator fails |
|---|---|---|
| One concentrator, with failover | 1 | A third of the fleet is silent until a timeout |
| Two concentrators, each report to both | 2 | No change |
| Two concentrators, alternating | 1 | Each relay is heard at 25 Hz |

A whole substation shares one pair, so a concentrator can compare neighbours' sensors and hears every
relay that sees a given breaker. Adjacent relays alternate in antiphase, so each concentrator still gets
each bus at 50 Hz. The cost: with two concentrators down, which is outside the fault budget, the
substations that use that pair are cut off.

## Tables

Both concentrators send each slice, and resend it when a later report still shows the old version. Age of
the table that relays hold, in ms over every report of five 30 s studies with 5% loss, 20 ms delay and a
tenfold storm. The target is a p99 of 1,500 ms.

| | No fault: p99 / maximum | A concentrator down: p99 / maximum |
|---|---|---|
| No resend | 1,000 / 1,822 | 1,661 / 3,500 |
| Resend (kept) | 982 / 1,181 | 1,082 / 1,562 |
| And delivery spread over 200 ms (kept) | 1,140 / 1,360 | 1,241 / 1,740 |

Spreading costs 160 ms of age. Without it, all the relays of a host verify a signature in the same
instant, and on a small machine their samples wait behind that.

## Views

A report carries only the relay's own breaker. A separate status carries the whole substation's, and is
the only source for a failed relay, so its period sets the age of a view. The p99 in ms, over five studies:

| Status from each relay | Demo scenario | Lossy network, a concentrator down and 15 relays cut off |
|---|---|---|
| Every 500 ms, 40 ms after the previous relay | not measured | 343 |
| Every 500 ms, evenly spaced | 262 | 342 |
| Every 300 ms, evenly spaced (kept) | 183 | 263 |

Even spacing was expected to help small substations and gained nothing measurable. The shorter period
adds 1.3 datagrams a second to each relay's 52. The right-hand case still misses the 250 ms target.
