# Fitting a substation into a 256 kbit/s link

## Problem

A link model with one queue, and 46 bytes of headers on each datagram, measured the built-in grid in 14 s with a trip of G01. These are
kbit/s for the mean substation, with each report in its own datagram; bundles would have saved part of the first figure.

| Up | | Down | |
|---|---|---|---|
| Reports | 865 | Models | 419 |
| Meters (173 for one) | 60 | Summaries, to two lanes | 91 |
| Statuses | 38 | Tables | 48 |

16 of 16 `links` scenarios from seed 705000000 broke a promise, with a median relief of 460 ms. We had expected reports to be the only problem.
The models that follow each trip filled the other direction, during the incident.

## Who sends the frame

| Option | Result |
|---|---|
| One relay sends for its substation | Not built. Its failure at the trip needs a takeover, and it could forge its neighbours' readings. |
| A gateway with no key, and a short tag from each relay | Not built. Tags of 8 bytes are as large as the readings. |
| A gateway with no key, and the XOR of the relays' tags | Not built. One relay with a wrong key, as in a rotation, would invalidate the frame. |
| Either bus node seals the frame | Kept. It can already forge its host's samples and commands. A concentrator limits it to its own host's relays. |

This reverses [gateway.md](gateway.md), which refused one key for many relays. Relays still seal each report, so that a full queue can overflow to a socket.

A frame depends on no other, so a loss needs no recovery. That costs a boot id in each report, which we cut to 31 bits. Frames go to both
concentrators at each sample, with half of the relays each. One datagram for each sample would save 140 bytes, but a failed concentrator would then hide every second sample.

Frames alone took the uplink from 966 to 195 kbit/s, where we had estimated 150. The first row of a frame and the headers are over half of it.
With no link limit, mean relief in 24 `relief` scenarios from seed 705003000 went from 109.5 to 110.5 ms, and the worst stayed at 153. We did not trace that millisecond.

Concentrators had used only a relay's newest report of each batch. They now use every sample, which a slow link needs. By itself that also ended the collapse
in `severely-overloaded-relay-hosts`.

## The downlink

Scheduling took it from 550 to 103 kbit/s. One lane for each summary saved 46, and one table for each substation 36. The rest is the pacing of models.

With 45% of the link for each concentrator, a model took too long to arm a fleet at 64 kbit/s. So the first concentrator got 85%, and the second took over
after 5 s of requests. That was wrong: a relay asks both whenever an answer is slow. Both then sent, the queue reached 300 ms, and rounds expired in it.
8 of 24 scenarios broke. With a takeover only after 5 s without progress, the three that we repeated held, and so did 70 of 70 new ones.

Two slow scenarios took 338 and 1,057 ms, and 319 and 1,057 ms with an unlimited link. So the link adds about 20 ms, and the tail belongs to the reservation of silent load.

## 64 kbit/s

A frame of every report grew to over 400 ms on the link, and the queue dropped the second of each pair. Three reports for each earlier sample, measured together with fewer model requests, bounded it at about 260 ms.

Over-sheds remained, in 2 of 12 scenarios:

- The ledger called a relay late after 90 ms, and frames came every 200 ms. Its timeout now follows the link's rate. That mended seed 705000203.
- Log records go ahead of frames. So a table disarmed feeders before the ledger had read their opening, and 24 MW were replaced twice (705000210).
  We first suspected the timeouts again; printing the ledger showed the rank of 0.
- In 705000200, a loss with no unit is sized 8% high with a tenth of the substations silent. That is not mended.

A round still waits up to 180 ms behind a table. Not built: splitting a table into datagrams of 300 bytes, or starting every link's table at the same instant,
which would delay all substations alike.
