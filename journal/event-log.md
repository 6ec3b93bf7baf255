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
| And neighbours from 100 ms, 100 ms apart (kept) | 84 | 167 | 190 |

The first guess treated resends and neighbours as rare paths. With one concentrator left 5% of records
need a resend, and cut-off relays are 3% of the cut, so each of them sets the p99.

The shorter delay costs some redundant records: in the no-fault case, 13 neighbour records for 98
openings. The demo scenario, with 46 relays failing, wrote 79 for 102.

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
