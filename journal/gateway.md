# Bundling datagrams at each relay host

## Problem

On commit `3560f8a`, 20 trips at 10,000 relays gave one broken order, seven relief times of 283 to
334 ms, and 12 ms from sample to command. [large-fleet.md](large-fleet.md) covers the relief times.

In the broken run, the relays that led a small top-up commanded their breakers 495 ms after the
loss. Those that followed the notice did so up to 100 ms later, although the round trip was 10 ms.
The notice had waited in a queue.

## Where the time went

A study of the same trip, instrumented at one of the six concentrators, counted these messages in
its busiest 20 ms intervals. Each interval also has 1,500 to 1,667 reports.

| After the onset, ms | Messages | The largest part | Node logic, ms |
|---|---|---|---|
| 0 | 2,566 | 1,410 signals | 11.1 |
| 40 | 2,782 | 1,333 statuses | 9.4 |
| 120 | 3,583 | 1,260 signals, 1,212 log acknowledgements | 8.1 |
| 180 | 4,034 | 2,969 log acknowledgements | 10.6 |
| 420 | 2,131 | 836 table slices from the leader | 15.4 |
| 520 | 2,845 | 1,158 signals, 602 shares | 9.0 |

A send takes 3.5 us, so the control thread was full. So was the host's network, a tunnel with one
thread. A probe sent one host a burst every 20 ms, from four others:

| Burst | Median time to its last datagram, with a 3 ms round trip |
|---|---|
| 400 reports | 4.6 ms |
| 1,668 reports | 9.9 ms |
| 3,332 reports | 18.3 ms |
| 5,000 reports | 153 ms, and growing |
| The bytes of 1,668 reports in 140 datagrams | 5.0 ms |

That is about 4.3 us a datagram, or 4,600 in 20 ms. An incident passed that limit again and again for
600 ms. Reports had their own socket and thread, but notices still queued behind them in the network.

## Options

| Option | Why not, or result |
|---|---|
| More server machines | Not built. It needs about 33 machines, and shares grow with the number of concentrators. |
| Fewer reports during an incident | Not built. It drops the load that the target names, and the trace of the incident with it. |
| Priority marks on datagrams | Not built. The queue is in a tunnel that we do not control, and the control thread stays full. |
| A gateway that verifies relays and signs for them | Not built. One key would then speak for 500 relays. |
| A gateway with no key, which bundles sealed envelopes | Kept. |

Statuses and tables are 800 bytes or more, so bundling alone would gain nothing on the way down. All
the copies have one payload, though, and differ only in header and tag. A bundle stores it once.

The gateway runs in the bus process, whose failure already stops the host's samples, so it adds no
new point of failure. Its cost is that a lost datagram now loses several signals. Each signal still
travels in two bundles, one to each concentrator.

Three smaller bursts went in the same commit:

| Burst | Change |
|---|---|
| About 1,500 breaker commands, one datagram each, into the plant's host | Up to 33 in a datagram |
| 5,000 table slices from the leader at once, 22 ms of its host's network | 128 every 1.5 ms |
| Log acknowledgements to every substation at the same tick | Ten phases: the peak fell from 2,969 to 1,258 in 20 ms |

## The old benchmark measured too little

`receive_reports` gave 826,000 to 974,000 reports a second, and we took the 500,000 target as met. It
left out breaker statuses, tables and the sending of summaries, and its senders shared the receiver's
cache. `serve_shard` runs the real daemon on one core. On two 8-core machines:

| | Reports a second | Core used |
|---|---|---|
| One report a datagram | 367,000 and 321,000 | 98% and 96% |
| Bundled | 499,000 and 499,000, of 500,000 sent | 50% and 54% |

In a profile of the first row, about 40% was the kernel's side of `recvmmsg`, mostly cache misses on
buffers that another core had filled: 1.3 us a report. Faster code of ours could not have closed the gap.

Four other machines, on later commits, did take about 500,000 direct reports a second, with 81 to 99%
of the core. With bundles they used 45 to 59%.

## What it gained and cost at 10,000 relays

From `3560f8a` to `b156ca3`, with many other changes between them and on other machines:

| Measure | Before | After |
|---|---|---|
| Concentrators' cores, steady | 1.90 | 1.30 |
| Bus nodes' cores, steady | 1.32 | 3.62 |
| Sample to command, p50 and p99, ms | 12.3, 29.0 | 6.8, 16.9 |
| Longest order inversion in 20 trips, ms | 123 | 67 |
| Opening to committed log entry, p99, ms | 704 | 153 |

The gateways were not measured by themselves on that many machines.

## Two lanes

"It adds no new point of failure" above was true and beside the point: the bus process already was one. Pausing it on one of
two relay hosts for 0.8 s across a 170 MW trip left 22 cheaper feeders closed, and relief took 246 ms. Samples and commands
needed a second path as much as messages did.

| Option | Result |
|---|---|
| Relays fall back to their sockets when a heartbeat stops | Not built. It restores neither samples nor the way down, and detection uses most of the 100 ms order limit. |
| Two forked workers that share the sockets | Not built. Their parent is again one process, and two boot ids under one key defeat the replay window. |
| Each concentrator of a pair uses one lane in both directions | Not built. A lane's failure would make whole substations look silent to one concentrator. |
| Two bus nodes, both active, that drain the same shared-memory queues | Kept |

With the same pause every promise held, with relief in 138 ms and a longest inversion of 30 ms. They also held with the two
lanes paused in turn, 0.5 s each, for a whole run. One run each, with the decision and plant of `dd4a1ec`. The first attempt at the
baseline held too, presumably because its pause missed the trip.

The cost is a second copy of each frame, 1 kB/s a relay. A lane that is paused and then resumes could tear a shared slot, so
each lane has its own. A summary is authenticated once for each bus node, not for each relay. With a tag for each, a full-size
summary needs a datagram for each relay; and the bus node can already forge that host's samples and commands.

[single-processes.md](single-processes.md) covers the supervisor and the device gateway.
