# The release's defects, checked on running clusters

A trial of dd4a1ec found 15 groups of defects. Each had a fix and a test, but many had been shown only in unit tests or
against mocks. A model that had not written the fixes repeated them with real processes on loopback addresses, once each.
"Island" is the 48-relay example; other checks used 460 relays. "Before" marks those that the journal or a test had
already shown on a cluster. C is `web/tests/cluster.test.ts` and O is `web/tests/outage.test.ts` (island): Chromium
against a real cluster.

| | Required | Before | Observed |
|---|---|---|---|
| 1 | Tags stack, each removed by its id | C | C. Island: removal without an id was refused, and restore stayed `tagged` until both were removed |
| | Stored tags migrate | | One of those two was written by dd4a1ec |
| 2 | A suspend ages tables | Clock step | Island, coordinators paused, sample clock stepped 90 s, then a trip: 17 openings, all on fixed stages |
| | A held load has its age | | Island, supply interrupted: a table's inputs were 1.1 s old, against 0.1 to 0.2 s. Later tables use an estimate, **which was unmarked** |
| | Plant restarts keep the clock | Four | Island: 19 ms behind the wall clock after six |
| 3 | Nothing is confirmed after a failed sync | | Island, two `fdatasync` calls failed by `strace`: the relay truncated and rewrote its log, and its record appeared 76 ms after the last sync. A neighbour had logged the opening |
| 4 | etcd 3.5 joins, with TLS | Yes | 3.5.16: three members served; plain HTTP got no bytes from the peer or client port |
| | Untested versions are refused | | 3.4.16 was refused by name |
| 5 | A crash loop alarms, and fails `store status` | | `store_degraded` and exit 3 after each of five kills |
| | One more restart | | Tables stopped for 8.4 s; all 48 relays were armed afterwards |
| | Every loss of redundancy alarms | | Paused coordinator, concentrator, bus node and gateway did. **A concentrator killed every 1.6 s did not** |
| | NOSPACE alarms | | Island, filled to the real 2 GiB quota: `store_full` after 1 s and on screen, exit 1, views served. It survived a cold start, and writes resumed unaided 37 s after the filler was deleted, with the tag intact |
| | Over 10% of relays is critical | | Island: a warning at 4, critical at 5 |
| 6 | No single process silences a host | Bus nodes | [single-processes.md](single-processes.md) |
| 7 | 201 connections post 2 MB previews | | 2,908 of 2,912 got 429. The slowest of 40 views took 265 ms, and of 40 commands 306 ms |
| 8 | A corrected field check leaves nothing false | | Island: no active alarm and no log entry; a later real opening got its own. The check's `load_shed` stays listed as cleared until acknowledged |
| 9 | Slow scans | | Island on devices, 4 s and 10 s scans, 2 s late: one term and no telemetry alarm in 60 s each |
| | An 80 MW manual shed | | 80.7 MW in 42 s; highest true frequency 50.121 Hz |
| 10 | Last known figures | C | C: "166.7 MW last known", "460 breakers unread", "Unconfirmed" |
| | Field-checked feeders count | C | O: "Restore completed" beside "Still open: 12 feeders ... (1 feeder last known)" |
| 11 | Lost loads are not zero | | 40 relays killed at the trip: incident and overview 173.88 MW, plant 173.97; 37 loads marked as estimates. O: "at least", "about" |
| | A report without samples | | Island, servers paused: "The nadir was not recorded", "cannot be judged" |
| | Recovery is timed from the onset | | Reported 1.5 s; the plant recovered at 1.44 s |
| | A blackout | | O: "No voltage: blackout". **The command line still gave 70 MW as connected** |
| 12 | An incident survives a stop | | Every process killed 7 s after the trip: the same nadir, 102 openings and report afterwards |
| | Alarm times | C | Unchanged by that restart. A second trip at 14.05 s was dated 14.22 s, also after all coordinators restarted |
| | Protection is shown once true | Pending only | Island: `active` after 31 s, and a trip then spared the feeder. O shows both states |
| | Clock quality, station names, `CFGCNT` | | Island: `F` in both formats; 48 distinct names, with two Cyrillic and two long ones; renaming one station changed only its `CFGCNT` |
| 13 | The unit is named within 2 s | Yes | O: on screen 0.85 and 0.44 s after `zomara trip` returned |
| | Alarms stay, with a history; table filters | C | C |
| 14 | Shed preview; removing a price | C | C, with 400 MW and 2.5 MW |
| | Waits, the substation to check, protected first | | O: "Waiting 1 s between steps", "Field check needed at Baía", and rank 1 closed first once protected |
| 15 | "2,5"; an unknown outcome survives a reload | C | C |
| | "abc"; fields and units; forms clear; results have times | | O |
| | CSV accents | | O's download. Gnumeric read "Baía", and LibreOffice 7.4's import dialog chose UTF-8. Its headless converter ignores the byte-order mark |
| | dd4a1ec data opens whole | | Island, run by the release and upgraded as the changelog says: 14 log entries, 3 audit entries, an incident with its trace, 2 overrides and 2 tags were equal field by field |

## Fixed

- Concentrators send heartbeats, so a restart raises their alarm. The repeated crash loop alarmed throughout.
- Unmeasured loads are marked in the table, the map and `zomara status`.
- At 60 Hz the chart labelled a limit "61.199999999999996 Hz". Only a screenshot showed it, because it is on a canvas.
- The unread-breakers badge wrapped the toolbar at 1,440 pixels, which moved the whole page.
- The field check listed Baía10 before Baía2.
- A restore of one feeder answered "Feeders still open: 0" with others open. It counts only its scope, and now says so.

Not tried: a real suspend, real devices, Excel, and several machines.

## The operating manual on a clean machine

The package was installed in a `debootstrap` root of Debian 12, booted by `systemd-nspawn` on 2 cores with no network.
It was built outside. With 460 relays under the unit, the commands of operations.md, failures.md and storage.md worked,
`store restore` and `start-without` included. The console, a manual shed beyond its preview, `--protect`, `restore
--feeders` and the store benchmark were not run there.
