# Who logs an opening, and when

## Problem

A relay can die between its trip command and its disk write, so a neighbour must be able to log for it.
About 12 relays see each breaker. If all of them logged each opening, a 100-feeder cut would cost 1,200
records, with their syncs and datagrams, just when the top-up rounds need the machine and the network.

## Design

Neighbours wait in ring order, and each acknowledgement goes to the whole substation and cancels their
turns. A neighbour may report a position without writing anything once it knows that the store has
committed the opening. A relay never skips its own write, because only its record has the cause.

Writing an intent before the trip command would keep the cause across a crash. It was not built, because
it puts a disk on the trip path.

## Timers

Opening to commit, p99 in ms over about 500 openings (five seeds of the 170 MW trip in `zomara study`),
with 5% loss, 20 ms delay and a tenfold storm. The target is 250 ms.

| Timers | No fault | A concentrator down | That, and 15 relays cut off at the trip |
|---|---|---|---|
| Resend after 200 ms; neighbours from 300 ms, 150 ms apart | 85 | 278 | 384 |
| Resend after 100 ms | 84 | 181 | 388 |
| And neighbours from 100 ms, 100 ms apart | 84 | 167 | 190 |

The first guess treated resends and neighbours as rare paths. With one concentrator left 5% of records
need a resend, and cut-off relays are 3% of the cut, so each of them sets the p99.

The shorter delay costs some redundant records: in the no-fault case, 13 neighbour records for 98
openings. The demo scenario, with 46 relays failing, wrote 79 for 102.

Even gaps were wrong on an overloaded host, where every acknowledgement is late and so every neighbour
wrote ([two-core-cluster.md](two-core-cluster.md)). Three changes followed:

- The turns are at 100, 200, 500, 900 and 1,200 ms. A second turn at 300 ms was tried first. It left
  views over 300 ms old whenever the first neighbour had failed too.
- A write also takes the records whose turn has not come, so those cost no sync of their own.
- Cleanups are spread over 10 to 30 s. They had all come 3 to 4 s after the cut, when a second loss is likely.

## A counter that rolls back

The simulated plant saves its breaker counters on another thread. A crash between an opening and that
write restored the old count, and the next opening would have had the first one's key.

| Option | Verdict |
|---|---|
| Sync before the breaker moves | Puts a disk on the trip path |
| Publish the opening only once it is saved | A slow disk would look like stuck breakers, and the fleet would replace their load |
| Skip counts after an unclean start | Relays log every count, so the skipped ones would be false entries |
| Publish at once, with a mark until the count is saved (chosen) | Only the log waits |

The plant computes each sample 8 ms ahead and starts the write then, so the mark has often cleared
before any relay reads it. The median time from an opening to its commit stayed at 29 ms. A crash inside
that window still loses the opening itself, with the rest of the simulation's state, but no relay has
reported it.

## The guards are tested

Each guard was removed in turn. The number of tests in `relay_test` that then failed:

| Removed | Failures |
|---|---|
| Waiting for the write before reporting | 10 |
| Noticing a failed write | 1 |
| Comparing operation counts | 16 |
| Counting a table's age from the echoed report | 1 |
| Checking the echoed boot id | 1 |
| Discarding samples queued during a pause | 1 |
| Checking a close order's operation count | 1 |

## A failed sync

After a failed `fdatasync`, the relay reopened its database. SQLite recovered the failed frames from the page cache, where Linux
keeps them as clean, and appended the retry. A power loss then broke the log's checksum chain before the confirmed commit. A restart
between a write and its sync has the same effect, so a flag in memory would not do. Exiting at the failure would stop protection.

Each connection to an existing file now checkpoints and truncates the log before its first write. The extra syncs could
exceed the 1 s limit for loading when 460 relays start together. So loading does not wait, and loaded records are reported only after
a write. The old test disk copied a whole file at each sync, which hid the fault; it now copies only the ranges written since the last.
