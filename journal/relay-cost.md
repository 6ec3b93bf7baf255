# The steady cost of a relay

**Goal.** Halve a relay's CPU and traffic, while it still reads and reports every sample at once.
**Result.** Traffic fell by 52%. CPU fell by 23%, and half would be about the cost of waking an empty process.

All figures are for 460 relays on 8 cores of a shared AMD EPYC VM, as root. The servers are a second host, in one network namespace
whose loopback counters give the traffic. CPU is the processes' CPU clocks over 2.4 s. Nothing was run on several machines, so the
80 kB/s measured there, which counts tunnels and consoles, has no new value.

## Roofline

| For each relay, a second | Floor | `dd4a1ec` | Now |
|---|---|---|---|
| Wakes | 50 | 52.5 | 50 |
| System calls | 50 | About 110 | 50 |
| Datagrams of its own | 0 | 56 | 0 |
| Datagrams, whole system | 2 | 66.8 | 11.5 |
| Bytes, whole system | About 3,000: for each sample, 20 down, and 20 with a 16-byte tag up | 20,800 | 10,000 |
| CPU for a sample, us, in three alternating runs | 13.5, 16.1, 13.5 | 32.6, 31.7, 32.2 | 24.2, 26.2, 24.3 |

The first three rows are counted from the code. The CPU floor is 460 processes that only wait on the same wake tree; on 2 cores it is 8 us,
presumably for fewer interrupts between cores. "Now" includes the new shed decision. Bus nodes take 0.13 cores before and after, mostly to
wake relays. Concentrators rose from 0.09 to 0.12 with that decision.

Above the floor, about 1.6 us verifies tables. The rest is spread over dozens of functions, none above 0.7 us, which suggests cache and TLB
misses; the VM has no counters to confirm it.

## What each change gained

| Change | Gain by itself |
|---|---|
| Reports, statuses and tables in shared memory ([gateway.md](gateway.md)), with the old decision | 28.1 to 21.6 us, and 33.7 to 24.7 in a second pair. About 10 kB/s, calculated. |
| Bundles store only the bytes that differ | About 2.7 kB/s, calculated: 123 to about 70 bytes a report |
| The second lane | Costs 1 kB/s, calculated. With both rows above, 20.9 fell to 9.1 kB/s, measured. |
| A summary travels once to each lane | A shard's 307 datagrams become 2 for each host. Not timed. |
| Only a summary with a live round wakes relays | 33.5 and 27.7 us before, 24 to 26 after. Not alternated, and the later runs waited 1.5 s longer after arming. |

## Not kept

The machine's speed moves by 20% between runs. So these variants ran side by side, each on a fifth of one cluster's relays; two copies of one
program then differed by up to 1.1 us.

| Variant | Gain, us a sample |
|---|---|
| Hot functions adjacent in the program | 1.1 of 47, during a false incident of the old decision on the AC plant |
| Prefetching the last wake's memory | 0.8 of 47, in the same run |
| Updating the host's lag at one wake in eight | None |
| Pinning each relay to a core | 2.4 of 47, and none of 23, although it gains up to 5 us for an empty real-time process |
| A 100 ms time slice, for empty processes | None |
| Relays that no shed can reach always read four samples a wake (`batching_lag` below 0) | 4.7 of 23, over all relays. They would see a sample up to 60 ms late. |

## Two cores in a storm

Batching and throttling of reports were removed: a report no longer costs a system call, and a round excludes a relay whose reports are late.
These runs have a tenfold storm and two trips 2 s apart, with the whole cluster on 2 cores. They are too few to give a rate.

| Priorities | Order held | First relief, ms |
|---|---|---|
| Unprivileged | 1 of 1 | 226 |
| Real time, with concentrators level with relays and reports below | 0 of 1 | 348 |
| Reports raised to that level | 0 of 1; 1 of 2 with the trips 3 s earlier, the failure under a profiler | 358; 233, 2,232 |
| Concentrators, gateways and reports above relays (kept) | 1 of 1 | 211 |

We first blamed late reports. But in the third row's first run all 105 relays opened on their own bounds, so no round had reached them in time. Signature
scoring probably kept the concentrators off both cores. The profile also shows relays hashing and parsing new models during the incident, on their
urgent threads.
