# Unit meters

The shed inferred every loss from bus voltages. A meter at each unit measures it. This entry is about getting the
measurement to the concentrators, and not about what they do with it.

## One process for each meter

| Option | For | Against |
|---|---|---|
| The plant or the gateway sends the readings | No new process | One key and one failure for all units, and the stand-in would skip the path that real devices use |
| A relay of the substation sends them | Shares its link by construction | A bus with a unit need not have a relay, and one relay's crash would silence a meter |
| **A process for each meter** | Own key and replay window; one faulty meter stays one | A wake and three sends at each sample |

Measured with `zomara run` on 4 cores, one 15 s run each, with a trip of G01. The 486 added units were offline, which costs a
meter the same.

| Meters | Meters' cores | Memory | Three concentrators' cores | Relief |
|---|---|---|---|---|
| 0 | | | 0.194 | 154 ms |
| 14 | 0.032 | 7.7 MB | 0.201 | 154 ms |
| 500 | 1.06 | 201 MB | 0.598 | 170 ms |

That is 42 us of a meter and 5 us of each concentrator for a reading. The last relief is from another grid, so it does not
isolate the meters. A meter's file has its limit and no grid, so 500 of them do not each parse 20,000 feeders.

Samples have their own shared-memory file. Adding them to the process bus's layout would have changed its version, and a host
could not have been upgraded while it runs. For the same reason a meter has no isolation flag: its link is computed from its
relays' flags and one spare bit for "stopped". A study applies the same rule to the same list of relays.

A bus with no relay has its own link. Borrowing the nearest substation's would invent a failure that no wiring has.

## What the plant's meter sees

A sag, an interruption and a forced oscillation are overlays on the measured voltage, and leave the current as it is. All scale
the power. Only a sag's phase jump rotates it: an oscillation's phase reaches `amplitude_hz * period_s` radians, and moves the
current too. Local switching is left out, as it is for feeders' MW. The status has the sample delay and no filter.

The filter starts from 1, which suits voltages and would read as a 170 MW step, so a meter has no samples for one window.
Meters have their own random streams. With the decision that ignores readings, one study with 10% loss and a trip gave
byte-identical records with and without them.

## Real devices

Every doubt gives an unknown status, and the meter repeats the last known one with NaN power. Reporting "offline" for a
missing frame would turn a PMU's restart into a trip. A feeder can confirm a spontaneous PMU's old configuration by its
unchanged load. A unit cannot, because any output is plausible, so it waits for the next CFG-2 frame, up to a minute.

The names of a digital word are taken to start at its least significant bit. The Grid Protection Alliance's phasor library,
on which openPDC is built, also gives bit N the name with index N. No copy of the standard and no real PMU was at hand. A wrong bit raises `meter_disagrees` or `stream_fault` in
one of the unit's two states, so commissioning stops and starts each unit.

## Health

Comparing the newest reading with the newest scan would raise an alarm at every trip and ramp, because a scan is 1 to 3 s old.
Concentrators send each second's minimum and maximum, and a scan must be outside the range since 3 s before it. That needs no
timer for persistence. The first version compared the newest scan, which for undated posts is usually later than the newest
summary, so a scan is now held for 2 s. A frozen meter agrees with a steady unit, so it needs its own rule.

## Bandwidth, and publishing trips directly

These are computed, not measured. A reading is 50 bytes, and 126 with its envelope and UDP/IP: 50 kbit/s for each destination.
The target has 2,000 substations on 256 kbit/s links, and about 7 concentrators.

| Path of a trip | Datagrams from the unit's link | Time on that link | Other cost |
|---|---|---|---|
| Directly to 2,000 substations | 2,000 of about 90 bytes | 5.6 s for one copy | A key for each pair of meter and substation |
| Directly to the fifth that a large cut reaches | 400 | 1.1 s | The meter needs the table |
| Multicast | 1 | 3 ms | Not available. Needs a signature, as pairwise keys do not cover it |
| **Through concentrators** | 3 to 7 | 4 ms for the first, 28 ms for all 7 | A second wide-area hop |

Direct publication saves one hop, 5 ms with a 10 ms round trip and 50 ms with 100 ms. At 2.8 ms a datagram, it loses that
after 2 or 18 substations. Even the built-in 40 take 110 ms. It also lacks the second signal that a trip needs, which
concentrators have in the balance. So trips go through concentrators, whose links are fast, and a relay's own estimate covers
a long round trip.

**The stream itself does not fit those links.** One meter needs 151 kbit/s with 3 concentrators and 353 kbit/s with 7, before
its substation's reports. Not built:

- One datagram a sample, alternating between the substation's two concentrators, which forward it. That is 50 kbit/s for any
  count, and the four samples of history cover a failed concentrator at 20 ms of delay.
- A datagram at every fourth sample while nothing changes: 13 kbit/s, but the full rate in an incident, when the link is busiest.
- One bundle for a station's meters, as relays have. It saves the UDP/IP header and most of each envelope.
