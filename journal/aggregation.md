# A concentrator's work, and flat against tree aggregation

## Does the work grow with the fleet?

`incident_benchmark` replays one concentrator's inputs for the 500 ms after G01 trips, without sockets. With a shard of 3,125
relays it grew with the fleet for two reasons. A sum passed over every rank, and each peer's histograms were added one
bin at a time at every timer call. The sum now passes over bins, and the addition is vectorized.

| ms of CPU, in three alternating runs | Fleet of 6,250 (4 concentrators) | 50,000 (32) |
|---|---|---|
| Before | 5.4, 8.8, 7.6 | 21.2, 19.9, 19.6 |
| After | 9.6, 9.6, 8.2 | 12.8, 11.7, 10.4 |

The two changes were timed together; in the profile the addition was about three quarters. The small fleet gained nothing, and
may have lost. At `a6487db`, one run on a busy machine gave:

| Shard | 3,125 | 3,125 | 3,125 | 3,125 | 6,250 | 12,500 | 25,000 |
|---|---|---|---|---|---|---|---|
| Fleet | 6,250 | 12,500 | 25,000 | 50,000 | 50,000 | 50,000 | 50,000 |
| ms | 14.3 | 15.9 | 13.8 | 21.3 | 18.6 | 41.1 | 106 |

Two terms remain. Each peer sends 150 messages a second. And `select_rank` passes over the ranks of the shed, which was
a tenth of the old addition.

## Flat against tree

Commit `3637b72` has a prototype of both: one exchange of load histograms over authenticated loopback sockets. The tree has groups
of four, and its root sends the total to all. One run:

| Concentrators | Busiest node, flat / tree, us | Datagrams | Error of the sum, % |
|---|---|---|---|
| 4 | 50 / 100 | 12 / 6 | 0.02 / 0.00 |
| 16 | 200 / 153 | 240 / 30 | 0.01 / 0.07 |
| 32 | 493 / 288 | 992 / 62 | 0.01 / 0.02 |

Flat stays. At the limit of 32 concentrators and 100 exchanges a second, the tree saves 2% of a core. It takes three hops
instead of one before a round, and a failed parent would hide its group until a timeout.
