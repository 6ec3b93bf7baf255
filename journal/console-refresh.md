# Console refresh

`zomara bench --consoles 20` measured a refresh of 366 ms at 10,000 relays, and 2.5 s with an 80 ms
round trip. The target is 100 ms plus two round trips, also at 50,000 relays.

## Roofline

One round trip, plus the server's time. The answer must fit in TCP's congestion window, which starts
at 14 kB. The fleet changes every 100 ms, so one pass over it in that time can serve any number of
consoles. At 50,000 relays it has about 5 MB of state, which is 0.5 ms of memory bandwidth.

## Method

`api_benchmark --benchmark_filter=refresh` runs the real HTTP server, TLS and API over a scripted
fleet with a fifth of its feeders open. 20 clients each request seven resources twice a second from
one coordinator, for 4 s. The first refresh, which opens the connections, is left out. It omits the
daemon's request queues, UDP and signatures, but two coordinators and the scripted fleet share its
thread. `tools/api/with-round-trip` delays packets, not streams, so handshakes and slow start count.

Old and new servers ran alternately, three times, with seven configurations at once on a shared
32-core machine. The old behaviour took 477 to 536 ms at 10 ms and 2.0 s at 80 ms, close to the
figures from real machines.

## What each change gains, at 80 ms

| 10,000 relays | Medians, ms | Worst | Body, kB |
|---|---|---|---|
| Serial requests, a new connection for each | 2,029, 2,033, 2,034 | 2,055 | 89 |
| Only gzip | 1,783, 1,784, 1,785 | 1,815 | 17 |
| Only connection reuse | 826, 826, 831 | 840 | 89 |
| Only concurrent requests | 431, 445, 499 | 621 | 89 |
| Concurrent, with reuse | 87, 87, 88 | 170 | 89 |
| Every change | 86, 87, 87 | 112 | 12 |

**Most of the original figure was the measuring client's.** A browser already polled concurrently on
kept connections; the imitation did not. It now does. The product's own problems show at 50,000:

| 50,000 relays, concurrent, with reuse | Medians, ms | Worst | Body, kB | Reads' share of the coordinator's thread |
|---|---|---|---|---|
| Old server | 184, 189, 199 | 269 | 252 | 49 to 55% |
| Only gzip | 107, 140, 194 | 394 | 60 | 53 to 60% |
| Only the shared summary | 177, 179, 179 | 251 | 263 | 31 to 32% |
| Both | 96, 99, 104 | 189 | 60 | 31 to 32% |
| Both, and 100 names for each alarm | 93, 94, 97 | 177 | 33 | 26% |

With every change and a 10 ms round trip, the medians were 16, 16 and 17 ms at 10,000 relays (worst
40), and 35, 36 and 36 ms at 50,000 (worst 85). So the median is 6 to 26 ms above one round trip.

One `zomara bench --relay-count 4000 --consoles 20` with real processes, on loopback and a saturated
machine, had a median of 22 ms and a worst of 579 ms. None of its 273 refreshes failed. Real fleets
of 10,000 and 50,000 were not run.

Sign-in also downloaded every feeder, only to fill the field check form. It now requests none.

## Costs and wrong guesses

- The summary computes everything that any read needs, so the first read in each 100 ms is slower:
  at 50,000 relays `/status` went from 7.3 to 10.6 ms and `/coverage` from 1.1 to 14 ms. That is 20
  times the memory roofline, and about a tenth of the thread at most. Totals are up to 100 ms older.
  `/view`, which a promise covers, does not use the summary.
- We expected slow start to cost a 32 kB table page two more round trips. It does so only on a new
  connection: polling keeps the window open. Bytes mattered only at 50,000 relays.
- The first run took 125 ms where later ones took 87. We suspect the machine's default congestion
  control, BBR, which paces its sends. The tool now selects CUBIC.
- Not built: one combined route, or a stream. Neither can save the one round trip that remains
  without server state, and a combined route would make every panel stale when one source is.
