# A fault campaign on separate machines

**Problem.** The [first check on several machines](fault-check-several-machines.md) made 25 runs, one
at a time, and its external faults were entered by hand from the times of the calls that caused them.
Two of its findings were errors in those times. The target was 200 randomized runs.

## Method

Several testbeds ran side by side, each with 460 relays on five virtual machines: three servers of
1 core, a host of 1 core with one to four substations, and the plant with the other relays on 4 or 6
cores. The network was a user-space tunnel with a 1,500-byte MTU, on the machines' own cores. One step
of a schedule hit the same machine of every testbed. Each testbed had its own scenario and its own
order of servers, so the fault met another phase and another role in each. A power loss dropped
unsynced writes and closed no connection.

- **Scenarios** come from `draw_scenario.py`, not `zomara sweep`, whose faults already use the whole
  budget. 40% have a tenfold storm, 30% a lossy network and up to 30% a second loss.
- **Fault times are measured.** `monitor_hosts.py` sends heartbeats at 20 Hz between all hosts. A new
  boot id means a crash, a consecutive sequence number a pause, and any other gap a partition. Times
  are on the monotonic clock of the plant's host, so a wall-clock step does not move them.
- **A slow disk** (50 operations a second) causes no gap, so its times were appended to the monitor's
  output. It counts as that server's fault, which is fair only because no other server failed meanwhile.
  Clock steps and impaired links were not recorded, so they excuse nothing.
- **Writes.** A second client wrote about five numbered tags a second, repeated each request id, and
  read the tag and the audit trail from every coordinator.
- **Verdicts** are from a checker that shares no code with `src/verdict`. The campaign's author had
  written none of the node code, apart from the gateway fix below.

## First round: 5 of 57 broken

Commit ed86382, seeds 18000100 to 18001903. All five runs had a storm.

| Seeds | Violation | Cause |
|---|---|---|
| 18001703, 18001301 | No table for 2.5 s, with every server healthy | The concentrator's report thread had priority over etcd on their one core. This was inferred, not profiled. |
| 18001302 | No view for 2.1 s, with one server down | The same load |
| 18001001 | With 3% loss and 8 ms between servers: no table for 11.7 s, no view for 2.9 s | Each commit outlasted the client's fixed timeout. Now `Leadership.SendsTablesThroughAStoreSlowerThanTheFirstTimeout`. |
| 18001301, 18001303 | No table for 3.1 and 3.5 s | One server's slow disk, which this round did not yet record. A server fault allows 5 s. |

In four runs the small relay host could send nothing from before the trip, and lost power after it.
All 12 of its openings reached the log after the restart, with the estimates that only its disk held.

A script also drove one normal deployment on that commit, with no external fault. Everything held:

- A change that uncovered the largest unit was refused. After a rotation, a trip followed the new
  order and skipped one protected and two inhibited feeders. The shorter inhibit expired.
- With a substation cut off, restore was refused until its field check. An abort stopped it with 88
  feeders open. The next restore closed all but the tagged one. The log equalled the plant's counters.
- A mock on a crashed relay's port kept 52 datagrams of the trip. They were replayed later, and 3,600
  redirected, altered, truncated, oversized, random and empty ones went to 15 of the deployment's ports.
  The drop counters rose, and no breaker moved.

## Second round: 17 of 48 broken

Commit 683d00e, seeds 18002000 to 18003103, with 4 cores for the plant's host. 15 of the 23 storm runs
broke the order or the views. Relays reach remote concentrators through a [gateway](gateway.md) in their
host's bus node, and the plant's host had none. Its relays sent up to 220,000 packets a second through the
tunnel, and they now ran in the real-time class, ahead of it. The plant now runs the gateways too.
Test: `GatewayTest.RelaysOnThePlantHostUseThePlantGateway`.

Sixteen of those scenarios then ran again on the same machines: 8 were broken before, and none after.
The longest gap between views fell from 7.4 to 0.75 s. That build had ten other commits as well, among
them a higher priority for the runner's client, so the gateway's own share is not measured.

| Other seed | Violation | Cause |
|---|---|---|
| 18002902 | Order and views at a second trip, with no storm | One host's commands came 60 to 210 ms after the loss, so it seems to have been saturated. Tables were then committed every 0.24 s, which adds load. Now `Tables.AreEarlyAtALimitedRate`. |
| 18002700 | A price change did not take effect | An error of the scenario: it was sent, and never answered, during a 43 s outage. Such runs now use `--no-commands`. |

## Errors of the check itself

Both were corrected before the third round, and every count here is with the corrections.

- A relay host that was cut off from the plant too was recorded as `isolate`, so the checker expected
  its relays to trip without samples (18001502). That is now `disconnect`. A second reader checked this.
- Under overload the monitor saw gaps of 0.5 to 1.8 s that nobody had injected, and they excused every
  violation of 18003001. Gaps under 2 s are now ignored.

The campaign also found that the runner waited 30 s for a poll of a host that had lost power. A 3 s
timeout for every request was wrong too: a partition could then drop the end of an earlier fault. Only
polls have it now.

## Third round: 2 of 206 flagged

Commit b156ca3, on eight testbeds with 6 cores for the plant's host. Testbed 5 had five store members,
on two more machines. A run's seed is 18000000 + 100 x slot + testbed. Runs lasted 19 s unless the table
says otherwise, with `--earliest-loss-s 2 --latest-loss-s 8`. None was repeated.

| Slots | External faults |
|---|---|
| 41, 48, 58, 64 | A server loses power; in 48 it returns empty and a relay host's clock steps an hour; in 64 it is cut off first |
| 42, 47, 63 | A server or the small relay host pauses |
| 43, 62, 65 | The small relay host loses power; in 43 and 65 a server too; in 43 its relays return empty |
| 44 | 3% loss and 8 ms on all that the servers send, with duplication and reordering |
| 49, 51, 52, 57, 59, 61 | A server is cut off: fully, outbound, inbound, from one server, together with the small relay host, or from the field |
| 50, 56 | The small relay host cannot send to the servers and then loses power; or it loses every link |
| 40, 46, 53, 55 (58 s, with restores) | Two or three server faults in turn, among them a slow disk, a clock step, and old and empty disks; in 53 the small relay host is down for 36 s |
| 60 (50 s, loss at 22 to 39 s) | The small relay host is cut off from the servers for 40 s |
| 45 (22 s) | Every server loses power |
| 54 (52 s, loss at 36 to 41 s, `--no-commands`) | Every server is cut off from the field for 43 s, so the trip is on fixed stages. The lowest nadir was 48.43 Hz |

Two of the 208 runs did not start, because a power loss came while they were arming (18004104 and
18004505). Testbeds 0 and 2 fell behind the schedule, since the runner waits for an unreachable host at
the start and the end of a run. Their runs then met other slots' faults, and their last five met none.
None of 29,700 confirmed writes was lost. No node ended by itself.

Each flagged run has one view that shows two substations as known inside their recorded partition. A
partition heals link by link, but `merge_faults.py` ended a fault with one of its links.

| Seed | First path healed, s | View, s | Recorded end, s |
|---|---|---|---|
| 18005907 | 12.14 to 12.18: the one server that still heard those relays rejoined the others | 12.21 | 12.28 |
| 18006006 | 43.03: from the relay host to server 2 | 43.07 | 43.15 |

So the views were right and the records late.

In 18005901 the partition split the hosts two against two, and the tool blamed the two healthy servers,
which would excuse too much. With the true side entered, that record passes too.

## Recording partitions from every link

A fault row both excuses a node and obliges the views to show it as unknown, so padding it is wrong in either
direction. `fault_inference.py` now looks at all links together.

| Rule | Error that it removes |
|---|---|
| A partition ends when its first link heals, and each gap runs from its first to its last missing heartbeat | The two late ends, which become 12.07 and 42.98 s |
| The faulty hosts are those with the fewest servers that explain every lost link | The even split |
| A heartbeat says since when its sender has heard each peer | A link looked lost whenever its receiver could not report |
| The direction is recorded | A host that only receives nothing would have had to be unknown |

Merged again, all 88 records of the third round's partition slots pass the independent checker. A second reader
found two ways in which the new tool could still excuse too much. A relay host that lost two of three servers
became two server faults; that is now an error. A monitor starved by the product's own load would be recorded as
a pause; it now runs in the real-time class.

A trial of 22 runs at f4939dd then had five flagged, all at the restart of a relay host. Its relays reported up
to 0.5 s before the monitor's first heartbeat, because both were started together. The monitor now starts the nodes
after that heartbeat. The trial found nothing else.

## Fourth round: none of 207 broken

Commit 51ce9e3, on eight testbeds. A run's seed is 94000000 + 100 x slot + testbed. Runs lasted 19 s unless the
table says otherwise. None was repeated, and each was judged by `zomara judge` and by the independent checker.
[docs/verification.md](../docs/verification.md) has the totals.

| Slots | External faults |
|---|---|
| 1, 20, 22 | A server loses power; in 20 it is cut off first; in 22 it returns empty and the small relay host's clock steps an hour |
| 2, 10, 17 | A server pauses; in 10 the small relay host too |
| 3, 4, 7, 8, 13, 18 | A server is cut off: fully, with the small relay host, outbound, inbound, from one server, or from the field |
| 5, 9, 11, 12 | The small relay host is cut off: outbound and then without power, from every host, from the servers, or inbound |
| 6, 21, 23 | It loses power; in 6 and 23 a server too; in 6 both return empty |
| 19 | 3% loss and 8 ms on all that two servers send, with duplication and reordering |
| 14, 15, 16 (58 s, with restores) | Three server faults, the last with an old disk; a server is cut off; the small relay host is down for 23 s and then a server is cut off |
| 25 (50 s) | The small relay host is cut off from the servers for 40 s |
| 24 (22 s), 26 (52 s) | Every server loses power; or is cut off from the field for 43 s, with a lowest nadir of 48.47 Hz |

The independent checker flagged all eight runs of slot 12, and only for views that show the inbound-only host's
substations as known. It ignores a fault's direction ([verdict.md](verdict.md)).

In slot 20 testbed 0's runner waited 30 s for a request to the failed server. Its later runs met the next
slot's faults, and its last (94002600) was unfinished when the machines were released, so it has no verdict.

## The operator's manual

`check_operations.py` replaces the first round's unpublished script. It ran on five machines, with 460 relays at
their normal report rate and, until the power loss, the second client's writes.

| Commit | Checks that held | Writes, none lost | Power loss on every machine |
|---|---|---|---|
| 865ae03 | 258 of 258 | 2,090 | Once with no trip, and once after a trip with every server cut off. All 23 openings reached the log with their cause |
| 51ce9e3 | 230 of 230 | 1,650 | Just after a trip, before the plant had saved any opening |

Each time eight server faults hit the `switching` step. Then every server's disk was emptied in turn, so the
load history that was compared had been copied at least once.

## Not checked

- The fourth round had no slow disk and no five-member store; the third had both.
- In the random runs the plant's host never failed, no disk was full, and no fleet was larger than 460 relays.
- The operator's checks had no report storm. They replay datagrams only to a relay that has restarted, and send
  none to the gateways' ports.
- Scenarios used the default sensor noise and the three built-in dispatches.
- A write from the last 2 s of a run need not appear in any read.

## On the AC plant, at `96d912c`

Five machines with a 10 ms round trip ran seeds 78001 to 78005, with 7 losses. The server hosts suffered 7 power losses, 4
partitions and a pause. Both checkers passed all five merged records, and `check_writes.py` found no violation in 1,534
writes. No relay host failed from outside, and `check_operations.py` was not run.
