# Fault check on several machines

`zomara run` injects its own faults, on one machine, with symmetric isolation and a page cache that
survives. This check used faults that the product does not control, and judged only what clients sent
and received and what the plant recorded. Its author had written none of the code that it tested.

## Set-up

Six virtual machines of 4 cores with a 1,500-byte MTU: three servers, the plant, and two relay hosts,
the smaller with 46 relays in 4 substations. The network was a user-space tunnel, which also carried
the process bus. Partitions dropped packets between machines, and a power loss dropped unsynced writes.

- **Testbed.** 460 relays, 215 of them on the plant's host. Each run lasts 76 s, with a tenfold storm,
  a trip of 100 to 170 MW at 10 s, a restart of that unit, and six restore requests. The external
  faults were added to a copy of `faults.csv`, from the start of the call that began each to the end
  of the call that ended it. A checker that shares no code with `src/verdict` judged the copy.
- **Normal deployment.** A TLS client wrote about 6 tags a second and a price every 4 s, repeated
  request ids, tripped a unit about once a minute and asked for restore every 3 s. It polled status,
  view, tags, settings, log, audit trail and history on each coordinator.

## Testbed runs

The runs used four successive builds. A to D shared the machines with the normal deployment. No run
was repeated. `faults.csv` has no type for a disk fault, so the checker judged those nodes as healthy.

| Run | Faults | Longest gap between tables | Violations |
|---|---|---|---|
| A | Five partitions of a server: full, from the servers, from the field, each one way | 2.05 s | Order (6), views (1) |
| B | Power loss of the small relay host before the trip, and five of a server | 1.81 s | Order (6) |
| C | Power loss of all servers at the trip for 7 s; four pauses | 10.3 s | None |
| D | Clocks stepped an hour both ways; two full and three slow disks | 1.38 s | Views (7) |
| E | Each server cut off from the other two; two from the field | 1.68 s | None |
| F | Small relay host cut off for 42 s, with a power loss 3 s after the trip; two partial partitions | 1.55 s | Views (9) |
| G | The disks of all three servers full for 18 s | 8.7 s | Tables (8) |
| H | Each server's disk in turn at 10 or 20 operations a second | 2.41 s | Tables (8) |
| I | Power loss of the small relay host 0.8 s after the trip, and of each server | 1.90 s | None (9) |
| J | Clocks stepped the other way; a server's and the small relay host's disks full | 0.84 s | None |
| K | 46 relays restarted with no data on a full disk, freed 39 s after the trip | 0.83 s | Views, restore (7) |
| L | Power loss of all servers at the trip for 7 s; each paused for 7 s | 10.0 s | None |

Numbers in brackets refer to the findings.

`zomara bench --profile faults --testbed` also completed 9 runs, on seeds 771000 to 771002, 772000,
772001 and 774000 to 774003. Seven had no violation; see findings 6 and 9 for the others.

## Promises

| Promise | Evidence |
|---|---|
| 1. Shed and frequency | Held in all 12 runs: 96 to 102% of the loss, nadir at least 49.59 Hz. |
| 2. Fresh table | No relay acted on an uncommitted or expired table. One failed server delayed a table by at most 2.41 s. The committed versions never went backward, except to a restored backup's. Findings 3 and 8. |
| 3. Order | Held in 10 of 12 runs. Finding 6. |
| 4. Log | All 934 openings of the 12 runs were listed once. The logs of the two normal deployments, 273 and 91 entries, equalled the plant's counters. In run K the relays that could not write commanded their trips after 65 ms, and their 6 openings were committed only once the disk had space. |
| 5. Views | The oldest of 3,424 was 1.46 s, and none showed a wrong position. With one failed server the longest gap was 0.74 s. Findings 1, 4 and 7. |
| 5. Restore | Of 72 requests, 24 were refused for frequency, 3 for an incomplete log, and 45 accepted. All 422 closings followed an accepted one. Restores continued across leader changes. |
| Nothing confirmed is lost | 27,000 recorded requests held 4,036 confirmed commands. Each is in the audit trail once. No read of tags, settings or the log missed a write confirmed more than 1.3 s earlier. The faults included 7 power losses of every machine, one of them during a cold start, and store members with old and empty disks. |
| History is agreed | For one feeder, every coordinator served the same value for each minute, and no minute disappeared. |
| No one gets in | On each coordinator, a missing, wrong or truncated token got 401, a command with the viewer token 403, and plain HTTP a closed connection. |
| Backup and restore | A truncated file was refused. A leader was elected 3 s after the hosts started. The 76 later openings returned to the log 10 s after that, with unknown cause. |
| `start-without` | Worked with one member down. One machine was also lost unplanned, and a second's disk then emptied. The store waited for an operator, and after `--accept-data-loss` held every confirmed command. |

## Findings

1. **A minority served a wrong view (fixed).** A server that was cut off from the other two, but not
   from relays or operators, heard only its own concentrator. It showed 173 healthy feeders as unknown,
   with status 200, so no client failed over. `/view` now answers `view_partial`, and the console moves
   on. Making `FleetState::is_current` false was rejected: with two servers really down, operators
   would see nothing. Test: `PartitionedView`. Run E confirmed it.
2. **A leader cut off from the field kept leading (fixed).** It reached the store and the other
   concentrators, so it committed tables without unit telemetry. Operators could not reach it, and
   commands failed for the whole 8 s partition. It now resigns when telemetry stops; in three 12 s
   partitions commands resumed after 6.4 s. Requiring telemetry to lead was rejected, because an
   outage of the telemetry would stop the tables. Test: `Leadership.MovesToANodeThatReceivesTelemetry`.
   A leader that only the operators cannot reach still blocked commands; followers now forward them.
3. **`/status` showed a version going backward (fixed),** from 6161 to 4185, while a restarted
   coordinator read the store from its oldest record. Test: `RestartedCoordinator`.
4. **Shed load read 0 MW with 80 feeders open (fixed),** on any coordinator that started after the
   openings. It now comes from the log. Test: `RestartedCoordinator`. Not repeated on the machines.
5. **Replacement machines could bypass the guard against a lost majority (fixed).** A copy of `zomara
   init`'s output has a bootstrap disk, which did not count as empty. Found by reading the code while
   replacing the lost machine. Test: `MembershipRules.ReplacementWithBootstrapDiskCountsAsLost`. If no
   member has a log, such a copy still starts an empty store.
6. **An overloaded relay host breaks the order (open).** It failed in A, B and two 21 s trial runs:
   one with 414 relays of a storm on one host, the others with 199 beside a second deployment's 414, at
   about 90% CPU. That host's commands arrived late and in bursts. In A,
   three armed relays never opened. The order held in E to L, with no second deployment, but those
   also used later builds. Seed 774000 broke it too, for a feeder whose host was running the store's
   test suite at the time; that this was the cause is not shown.
7. **A breaker is unknown while no relay of its substation can write (by design).** For 2 s with 199
   relays on a disk of 50 operations a second, and for 37 s on a full disk, which also refused a restore.
   The alternative is to report an unsynced opening. Filling the disk under running relays, in D, G and
   J, did not stop the record of the opening, so only K tests this.
8. **Server disks.** A slow disk cost one gap of 2.41 s, within the 5 s for a server failure. Three
   full disks are outside the budget; tables resumed 2.5 s after space was freed. Once, a member took
   over 9 s to rejoin after its disk was freed, a second member's disk then became slow, and commands
   failed for 12 s. The cause is unknown: in G and J it rejoined at its next attempt.
9. **Errors of the check itself.** In F one view fell inside the 0.3 s call that healed a partition, and
   showed the substations as known again. In I, 198 violations came from taking the sample clock for
   the wall clock: a killed plant restarts up to 10 s ahead. With the offset that was read from the
   process bus, 4.748 s, there were none. Seed 772001 cuts only a substation's inbound traffic. Its
   reports still arrive, but the checker ignores the direction and expected it to be unknown.

## Not checked

Five store members, more than 460 relays, a trip on fixed stages after the tables expire, field checks,
abort, rotation and inhibits, forged datagrams, retention over days, and packet loss or delay between
servers. Stuck breakers and impaired links occurred only as the product injects them.

## Repeat on the final build

A second checker, who had also written none of the code, ran commit 3560f8a on the same six machines,
with no second deployment. Seeds 935601 to 935604 each ran once, with a tenfold storm and six restore
requests. M and P are new two-unit incidents; N and O trip the same units as earlier runs. The external
faults were added to copies of `faults.csv` as above. Partition and heal calls took 1.6 to 4.7 s, so
M's recorded faults are longer than the real ones.

| Run | Faults | Loss, shed (MW) | Nadir | Relief time | Longest gap between tables | Violations |
|---|---|---|---|---|---|---|
| M | Four partitions of a server: full across both trips, outbound, inbound, from the servers | 80 + 60.8, 141.4 | 49.90 Hz | 164, 143 ms | 1.57 s | None |
| N | Power loss of the leading coordinator's server at the trip, then of each other server | 170, 172.0 | 49.73 Hz | 142 ms | 1.48 s | None |
| O | Power loss of the small relay host 0.9 s after the trip for 38 s, and of a server 0.8 s later | 110, 109.2 | 49.85 Hz | 145 ms | 1.44 s | None |
| P | Power loss of all servers 0.9 to 1.6 s before the first trip, for 10 s | 100 + 49.4, 144.0 | 49.77 Hz | 1,071, 504 ms | 13.2 s | None, but see below |

All 310 openings were listed once. Of 24 restore requests, 8 were refused for frequency and 16 accepted,
and all 158 closings followed an accepted one. The oldest of 1,122 views was 1.46 s. With one failed
server the longest gap between views was 0.73 s.

- **P broke the order, where it is measured and not promised.** With every server down, rank 33 opened
  126 ms after rank 34, and the product's verdict counted 9 violations. Only 76 of the first 100 MW were
  shed within 0.3 s. There was no view for 11.1 s. Tables resumed 2.5 s after the servers restarted.
- **The product's own verdict failed O and P,** because its record lacks the external faults. In O it
  reported the views that showed feeders as unknown; in P, tables, order and views.
- **O does not test the relays' disks.** That host's 6 openings were committed 0.7 s before its power
  loss. A restore was accepted at 45 s while the host was still down; the log was already complete.
