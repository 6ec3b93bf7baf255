# Delivering a sample to hundreds of processes

**Problem.** Every relay of a host needs each sample at the same instant, 50 times a second, and must
also wake for a notice. A relay may be killed or stopped at any instruction.

## Sockets or shared memory

`runtime_benchmark --benchmark_filter=wake_relays`: the mean time until the last of 460 idle receivers
runs, in each of three alternating runs on an 8-core AMD EPYC VM.

| Mechanism | Time, ms | CPU for each wake, us |
|---|---|---|
| One UDP datagram each, with `sendmmsg` | 9.2, 9.8, 10.3 | 50 to 54 |
| Shared memory, one eventfd in every epoll set | 4.2, 4.4, 4.7 | 31 to 32 |
| Shared memory, one futex, default scheduling policy | 3.5, 4.1, 4.7 | 31 to 33 |
| Shared memory, one futex | 3.2, 4.7, 3.8 | 28 to 31 |
| Shared memory, 16 futexes woken as a tree (chosen) | 1.5, 1.7, 1.8 | 22 to 25 |

Receivers use `SCHED_BATCH` unless stated. With 2,000 receivers, sockets took 39 ms, two sample
periods, and the tree took 7 to 8 ms.

The first guess was that one `FUTEX_WAKE` would be nearly free. It is a serial loop that costs the
caller about 7 us a sleeper. In the tree, the first relay of each group wakes the rest, and the source
finishes any group whose relay has died.

The tree and `SCHED_BATCH` work only together. In a prototype, the median was 3.1 ms with neither,
2.4 ms with the policy alone, 3.0 ms with the tree alone and 1.5 ms with both; presumably a woken relay
otherwise preempts the one that is still waking its group. Pinning each group to a core gave 1.2 ms,
but would tie a relay to a core that something else may hog, so it was dropped. On 2 cores every
variant took 4.0 to 4.5 ms: there the context switches are the limit. On a machine busy with other
work the tree's lead shrank to 2.2-2.8 ms against 2.1-3.9 ms, and its worst sample was worse.

## Waiting for a futex and a socket

Linux 6.1 cannot wait for both in one call. A second thread would cost a lock and a second context
switch when both arrive. Instead the socket raises SIGIO, which interrupts the futex wait. The handler
increments the futex word, which closes the race with a wait that is just starting. A quiet sample
costs two system calls: the wait and the report.

ThreadSanitizer defers signal handlers, and the test hung under it, so that build adds a timeout.

## The ring

It began at 8 samples. The relay treats a stall of up to 260 ms as scheduling delay, so a ring of 8
would have lost samples that it still expects. It is now 16, and a `static_assert` ties the two.

## From a sample to a command

The p99 was 4.9 to 6.6 ms on 8 cores, against a target of 5 ms. Timestamps at each stage showed that
computing is not the cost: of about 1.6 ms, 1.4 ms is the wait for a core and 0.04 ms the decision. So
the gain had to come from who waits behind whom.

Three trips each on one 8-core VM, alternating:

| Variant | p50 / p99, ms |
|---|---|
| One wake tree; the plant steps at the sample instant | 2.8 / 6.1 |
| Urgent relays first, a fixed load address, and the step computed 8 ms ahead; no privileges | 2.4 / 4.0 |
| The same with negative nice values | 2.2 / 4.0 |
| The same with `SCHED_FIFO` (chosen where permitted) | 1.7 / 2.9 |

The three changes of the second row were not timed apart. The fastest command, which waits for no other
relay, went from 0.8 to 0.5 ms; that is about the gain of stepping ahead.

A third class, for the 100 relays inside the largest unit's cut, is in commit b04b604. It was faster in
six of eight pairs of trips, by a median of 0.16 ms, and left the tail unchanged. That did not justify
another property in the relay's interface.

## Real relief against virtual

With the 46 cheapest relays crashing, p99 relief was 401 ms in 297 real trips and 374 ms in 6,014
virtual ones. The first guess was scheduling delay. But on the same 297 seeds, real relief was 1.1 ms
shorter on average, and the five slowest real trips, all losses with no unit, took 346 to 468 ms in
virtual time too. A p99 of 297 values is the third largest, and 28% of random samples of that size from
the virtual runs give 401 ms or more.
