# Leases in the fleet protocol

Superseded by the [measured decision](measured-decision.md): the code that this entry describes is [deleted](old-decision-removal.md).

**Problem.** 59 of 20,000 `protection` scenarios broke a promise, 39 of them by an over-shed. Earlier
fixes had each added one condition to the concentrator's ledger, and the rate had stopped falling.

## Causes

All 41 saved over-sheds (two from `faults`) were traced to each relay's command and the message
behind it. Some have two causes.

| Cause | Example seed | Shed, deficit (MW) |
|---|---|---|
| A relay that was no longer heard followed a notice while the other concentrator had already excluded it | 5155006 | 22.0, 9.3 |
| A relay rejoined after 100 ms, but a load that omitted it stayed usable for 275 ms | 5153342 | 43.5, 30.1 |
| A further loss reached past the scope, and load outside the scope counted as 0 MW | 5153269 | 304.5, 232.1 |
| A concentrator reconnected with a 34 s old table, and so with the previous order | 5174124 | 69.4, 48.9 |
| A cut-off relay opened by itself after it had been counted as settled, or at a further loss | 5168208 | 52.9, 39.8 |
| A local round met a connected top-up | 5016268 | 165.9, 150.0 |
| A cut-off relay subtracted an earlier cut that higher ranks had shed | 5169204 | 55.3, 22.1 |
| A lower bound above the true deficit | 5169335 | 60.3, 49.8 |

The first four belong to the protocol. The ledger had used one transition for both "tell it not to
open" and "let others replace it", with nothing to order the two across concentrators.
[shed-policy.md](shed-policy.md) and [deficit-estimator.md](deficit-estimator.md) cover the rest.

## Options

| Option | Result |
|---|---|
| A notice lists the ranks that it replaced | Not built. It does not fit a datagram at 10,000 relays, and does not stop a relay that follows an older notice. |
| An exclusion lasts for the whole incident | Not built. A relay that healed must keep the order in an incident 10 s later, and nodes disagree on where that begins. |
| Every replacement waits for its echo, and the concentrator resizes it | Not built. It closes every race, but makes a round trip the rule. |
| A status is a short lease, and load counts until every lease has expired | Chosen. |

With leases alone, and the policy and estimator unchanged, every saved case of the first four kinds
held. The cost is time: by the timeouts, a relay that fails after the census is replaced about 280 ms after the onset
instead of 240 ms. One that fails before it is not affected.

A relay whose last signal has not just been acknowledged sends its notice and follows it, instead
of opening at once. That is one more hop for that relay, 3 ms in virtual time. Three of the 13 order
failures involved relays that were cut off about 100 ms into a small loss.

## Measured lateness

Breaker positions were trusted 40 ms after their sample, whatever the network. The concentrator now
measures how late signals are. That replaced four constants and the count of late replies. Relief p99
in `relief` went from 247 ms (10,000 trips) to 233 ms (150 trips); the leases came in the same change.
With four whole substations crashed and 5 ms of delay, it was 249 ms in 120 trips, and 254 ms in the
same trips after later changes to the estimator, the policy and the quorum, which were not measured apart.

`back-to-back-storm.toml`, with every relay late by up to the given time and three seeds each:

| `max_relay_lag_ms` | 100 | 150 | 200 | 260 |
|---|---|---|---|---|
| Order held | 3 | 2 | 2 | 0 |
| Shed and frequency held | 3 | 3 | 3 | 3 |

Two things inflated the measure. A concentrator's own pause made its queue look like late relays, and
stretched every timeout for 600 ms. Open relays on a busy host read four samples at a time. Both are
now left out.

## What the protocol test found

A sweep needs about 2 s for a scenario and found a protocol fault in about 1 of 1,300. The test with
ideal relays needs 65 ms, and failed 15 of its first 1,200 seeds after the redesign had cleared the
saved cases.

| Fault | Fix |
|---|---|
| A concentrator that reconnected or restarted granted leases before it knew the exclusions | It detects a gap in its peers' shares and waits |
| A restarted relay reported an open breaker with no time, and that load counted as never shed | The opening is dated from the last closed reading |
| One concentrator ended an exclusion a few milliseconds before the other renewed it | Granted leases are shared |
| A concentrator that joined 79 ms late excluded most of the fleet | A share with changes only does not complete a sample |
| A concentrator that could hear but not send excluded healthy relays | Both must agree |

Wrong guesses:

- Each concentrator first inferred which leases its peer could have granted. That held until leases
  were shortened for unanswered relays. Sharing one timestamp is simpler.
- Treating any recent signal as a possible lease kept an excluded relay that answered from ever
  becoming replaceable: 18 of 8,400 seeds under-shed.
- A relay that had missed a cut was barred for 9 s by the clock. It then acted on that old loss, and
  shed 129 MW for 94. The bar now applies to onsets.

## Notices from a wrong posterior

One relay's wrong estimate could take the fleet with it, because one neighbour's old, wide ceiling
was enough. Current estimates now vote. In the one collapse examined (seed 110001050) that did not
help, because many relays were wrong together; the estimator had to be fixed. The vote was kept
because it also stops one neighbour that has not seen the loss from blocking a right notice.

A proposal first needed two buses, so the boldest 5% of the fleet set the cut. With five, over-sheds
in 60 variants of 10 failing scenarios fell from 12 to 2. Mean relief rose from 159 to 164 ms in 48
trips, and the slowest stayed at 236 ms.

A ceiling is never below 6 MW, so 5 MW of switching let one drifting sensor open the ranks below it:
31 of 96 scenarios that combined the two, or a drift with a line fault. With a second relay required
to find a loss 99% probable, none did, and 96 losses of 7 to 11 MW kept the order.

## Timeouts

| Change | Result |
|---|---|
| A follower's lease of 40 ms plus lateness, instead of 80 ms | With the 46 cheapest crashing 8 ms after the onset sample, median relief fell from 370 to 329 ms in 24 trips |
| Time for more polls in a later census and at a heartbeat; a relay that missed the cut starts no census | With one concentrator down, 5% loss and 20 ms of delay, healthy relays had been excluded before a second loss in 15 of 50 variants of two scenarios. The 12 that were run again held. |
| A stuck breaker is counted again after 7 s, to be ready for the next incident | Removed. With 46 stuck breakers and losses 8 s apart, they absorbed the first cut of every loss. A new incident now resets them instead. |
| Two buses suffice for a proposal if nothing has been cut after 700 ms | Not kept. 5 of 39 variants of three small losses under-shed with it and without it. |

## Positions of silent load

A leader doubts silent load by its position in MW, so that axis must match the cut-off relays' own.
It failed to twice. It ended at half of the load in the newest table, which a first cut had reduced,
and a second loss then took frequency to 51.27 Hz. And for a loss just over 10 s after the
last, it still began with the earlier cut (70.5 MW shed for 60.3).

## A stuck breaker whose relay falls silent

In `stress` 222201029, the 46 cheapest relays commanded stuck breakers and crashed before they could
say so. They were then treated like any relay that falls silent under a notice: polled, leased, timed
out and leased out. Their load counted until after 670 ms, and frequency fell to 48.58 Hz.

A relay commands only once in an incident, so a lease is of no use to it afterwards. It now gets none,
and fails 200 ms after its last signal. Of 12 variants of that scenario, 12 broke before and 1 after
(48.78 Hz, for 277 MW lost at night). The earlier plan, to wait for a neighbour's reading, was not
built: it does nothing for a whole substation.

The same reading of the code found a second delay. A poll at 140 ms made a stuck relay repeat that it was
opening, which restarted the concentrator's timer, and its report of a stuck breaker did not stop
that timer. It now does. The two were not measured apart. Median relief in 60 trips was 142 ms before and
after in `relief`, and 290 ms in `relief_cheapest`.

That change had a fault of its own, which the protocol test found (seed 111198). A relay that restarts also says
that it cannot open, while its breaker may still be travelling. Its load now counts for 120 ms after the first
signal of its command, whatever it says.

## An order that changes after a line fault

A new order became active between a line fault and a loss. In 60 such scenarios, 4 broke the order, in two ways:

| Cause | Fix |
|---|---|
| A status of the line fault's census arrived after the loss, and relays adopted its order | A status names the end of its incident |
| With under 200 ms between the two, concentrators kept the old order, and cut-off relays took the new one | Concentrators latch the order again at each census until a loss is confirmed |

With both, none of the 60 broke, and variants of `protection` 222201246 went from 3 of 12 to 0. A first
trial had let the relay guess from a status with no notice and an old census. That covers only the
first row. An activation between two onsets that are under 60 ms apart can still split the fleet.

## Tables that expire or return in an incident

After an outage of every server, a further loss was left to the fixed stages. A relay gave up its
unconditional cut when its latched table expired, was barred for 9 s if its first table followed a
loss, and got no load because no concentrator knew what had been shed.

Adding all that has been shed to the thresholds of a newer table can only overstate them, whenever that
table was planned. So a relay now latches its newest table in that way at each further loss, and
concentrators send a partial load. These were measured together, on 30 scenarios a row with 46 relays
crashed and two losses of 40 MW or more:

| Servers return after a first loss that was shed | Fixed stages opened at the second, before / after | Total outside 10%, before / after | Promise broken, before / after |
|---|---|---|---|
| By local rounds, on a table that then expired | 12 / 2 | 4 / 0 | 10 / 0 |
| By fixed stages | 21 / 2 | 27 / 4 | 22 / not counted |

In the seven remaining cases that we traced, tables had returned under 0.5 s before the second loss, or not yet. The
second row cannot pass the check whatever relays do. It judges the whole incident by the tables at its last
loss, and so holds the first loss, which had only fixed stages, to 48.8 Hz.

Not built: a table row that keeps the load of an open feeder. It would make a restarted concentrator
complete, but a new leader does not know that load for a relay that has since died.

## A concentrator that restarts in an incident

One concentrator restarted after a loss, and another failed seconds later. Relays that both serve then missed
notices. We guessed that the first withheld only the load. A trace showed that it had no ranks at all: it had
joined the incident before its first table, latched no order, and never latched again. It now does, and also sends
a partial load while a peer is down. Both saved scenarios hold, and so do 150 generated ones. The protocol test
had hidden this by giving a restarted concentrator its table at once.

If every server restarts, no table arrives until the store has. A loss 2.1 to 3.0 s after the restart broke the order
in 20 of 50 scenarios, and still does. Forwarding notices with no table would not suffice, because local rounds, which
send none, also opened out of order in the three that we traced. Not built: relays return their signed slices to a
concentrator that has none.

## Relays that return after they were disarmed

In `scripted` 331460131, 46 relays returned after 35 s, and the table that armed them arrived with a loss. Relays on
the previous version cut through rank 80 for 37 MW, and their notice opened the 46 as well: 83.2 MW for 60.

| Option | Result |
|---|---|
| A concentrator lowers a notice to the load that its sender claims | Not built. Both groups still take their own 62%. |
| A relay ignores a table that arrived just before the onset | Not built. The whole fleet would, at its start. |
| The first table counts their load, and only the next arms them | Chosen. Over-sheds fell from 5 to 0 in 60 scenarios. |

It costs those relays one more second without a table. A relay that is cut off before their return still holds
thresholds that omit them.

## A relay that becomes able during the census

In `faults` 381540100, 46 relays restarted 1 s before a loss and said that they could not open. They still got leases
until the census ended, and were then replaceable at once. Some became able just then, and followed a notice that was
in transit: 114 MW was shed for 96. A relay now gets no lease while it says that it cannot open. Of that scenario
and 40 variants, 29 broke before and none after.

## Notices that were held too long

In `scripted` 310060332 (14.1 MW shed for 10), the cheapest relays reconnected during a slow cut. A trace of that
scenario on a later build showed a held notice accepted 10 ms before it expired. A concentrator that sees such a notice
renews the exclusions under it, and one that misses it does not. A notice is now held for 120 ms. The failure
no longer occurred on that build, in 60 variants either, so this cause is inferred.

## A breaker read too early

The protocol test failed 1 of 16,000 seeds and then, after that fix, 1 of 12,000 others. Seed 19171 later
shed one feeder too many, too. A relay led just as it was cut off, so no notice had covered it, and a neighbour's
reading from before its breaker opened was taken as proof that it was closed. A reading now counts only after the relay's
last lease and the breaker's travel time. Then none of 4,800 seeds failed.
