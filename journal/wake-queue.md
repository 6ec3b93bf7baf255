# A shared run queue for unprivileged relays

**Problem.** On two cores without the real-time class, about one run in ten broke the order
([two-core-cluster.md](two-core-cluster.md)). **Result:** nothing below removed those failures, so none of it
was adopted. The code of the last variant is in commit 525a06f.

Runs are on two-vCPU AMD EPYC VMs with Linux 7.3. Unless stated, they use `back-to-back-storm.toml` with its
losses moved to 2 and 4 s.

## Where a late relay's time goes

A temporary trace recorded every wake, and `perf` sampled each core. In the 300 ms after each loss of one run,
relays took 63% of both cores, concentrators about 11% and the kernel's memory monitor 7%. No function of the
relay took more than 2.2%. Runs with long inversions showed five things:

- The kernel's queues are per core. Deferred relays used 11 to 13 ms of one core's 20 ms while urgent ones waited
  on the other.
- The memory monitor takes about 12 ms in 20 of one core, for 40 to 80 ms at a time. With autogroup scheduling it
  competes with the whole session, so our nice values do not affect it.
- A relay that is preempted during a wake can wait 20 to 150 ms to finish it.
- Some late relays had read every sample on time, and their notice came 80 to 120 ms after a higher rank's.
- A late relay signals for each sample of its backlog. One wake sent 16 datagrams.

## Options

Nice values are for urgent relays / servers / disk threads / deferred relays. The product uses 7 / 7 / 14 / 18.
The two sides of a row alternated on the same machines.

| Variant | Held | Compared with | Held |
|---|---|---|---|
| Nice 15 / 5 / 15 / `SCHED_IDLE`, under `perf` | 13 of 18 | The product | 16 of 18 |
| The queue with nice 2 / 5 / 7 / 15, under `perf` | 14 of 18 | The queue | 16 of 18 |
| The queue, and a session (`setsid`) for each concentrator and the plant | 7 of 8 | The queue | 9 of 9 |
| The queue as root, on the slowest VM | 1 of 4 | The product as root | 5 of 5 |

A session for every server too held 4 of 10, partly on other VMs: etcd and the concentrators took their full
share, and relays stalled for up to 400 ms. As root the queue kept the order, but tables stopped for up to 4.9 s.

In the **queue**, the source wakes four relays for each core, and each wakes the next when it has finished, urgent
ones first. A watchdog wakes more after 2 ms with no progress. The guess was that short kernel queues would give
strict priorities without privileges. But datagrams wake relays outside the queue, and a woken relay still waits
behind whatever holds its core.

## The last variant

It uses the queue only without the real-time class, and nice 7 / 7 / 12 / 13. It also sends a wake's messages
together and drops superseded signals, does not wake the plant for a repeated command, and lets an opened relay
batch its samples. These parts were not measured alone.

| Without privileges | The product | The variant |
|---|---|---|
| The storm: runs held (the variant's base was some commits newer) | 42 of 42 | 40 of 42 |
| The storm: runs with an inversion over 60 ms | 12 | 5 |
| Shipped scenarios and bench profiles at 51ce9e3, untuned seeds: runs held | 100 of 103 | 96 of 101 |
| The same, without outages: opening to commit, median / p99, ms | 361 / 949 | 242 / 886 |
| The same: age of a view, p99, ms | 342 | 329 |

It improves typical runs and leaves the tail, which is what breaks the promise. Five of its seven failures were
on one VM. That does not justify a second way to wake relays.

Not tried: waking in rank order, and less estimator work in relays that have opened or are far from the cut.
