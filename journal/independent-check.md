# An independent check of the promises

The product's verdict and its tests were written with the code that they judge, and the features of this release had each been tested alone.
This check was written by a model that wrote none of the product, from the brief, the acceptance contract and the manual. It is `tools/promises`.

## Method

`check_promises.py` starts three server hosts and one host with 460 relays by `zomara up`, on the built-in grid with two batteries. It records every
request and answer, each fault, each webhook delivery and IEC 104 event, and the plant's own rows. The checks read only that history.

- **Load.** Reports run at 10 times their rate. For about half of the time the network loses 5% of datagrams and delays each by 20 ms.
- **Faults.** Up to 46 relays (random, the cheapest, or three whole substations), one concentrator, one coordinator (usually the leader) and one store
  member fail at once, for 1 to 7 s, over and over. They crash, pause or are isolated, and restart with their own, an old or an empty disk.
  A run has about 130 faults. At its end every store member and coordinator is killed.
- **Operations.** Three proposals; a crew's opening; sheds by name, by substation and by amount; a tag; a trip; a restore; a rotating outage; two trips 2 s
  apart; a split; a trip in one island, and a restore in the other. The first trip of each pair starts as relays fail. Throughout, a client writes tags, repeats
  each `request_id` and asks for what-ifs.

## Promises

| Promise | Check |
|---|---|
| The cut is within 10% or 3 MW, with batteries counted; frequency stays within 48.8 and 51 Hz and recovers in 10 s; nothing opens with no loss | `check_shed` |
| A table every 2 s, or 5 s across a failure; an opening names a committed table at most 30 s old; no fixed stage operates | `check_tables` |
| Order, by price. With backup trip, a failed relay excuses its feeder only if its whole substation has failed | `check_order` |
| Each opening and each closing is logged once, with its true time and cause; no coordinator serves a partial log | `check_log`, `check_closings` |
| A view every 2 s, at most 2 s old, with true positions and no healthy feeder unknown | `check_views` |
| A closing needs an accepted restore or its rotating outage, 30 s of steady frequency and a complete log in its own island; no tagged or crew-opened feeder closes; an island is restored during another's incident | `check_restore` |
| A named shed opens only what it names; an amount is met within one feeder | `check_manual_shed` |
| A rotating outage keeps its amount off and at most twice that, takes turns, keeps to its tariffs and closes its feeders | `check_rotation` |
| Only a second account's approval applies a change, which then holds within 35 s; an unsheddable feeder never moves | `check_change_control` |
| A `request_id` has one outcome and one audit entry; a what-if has none, and changes no setting or breaker | `check_audit`, with the checks above |
| A confirmed tag is in every coordinator's answer 0.4 s later | `check_tags` |
| Confirmed records survive the loss of every server at once | `check_restart` |
| Customer-minutes and unserved energy equal the plant's; a lost time is counted as missing | `check_outages` |
| Each raising and clearing reaches a webhook that refuses a tenth of the requests; an id names one event | `check_webhook` |
| An IEC 104 master that changes coordinators gets each operation, with one time tag | `check_iec104` |

Sixteen faults were planted in a recorded history, such as a lost entry, an opening 0.5 s late and a view 2.1 s old. The intended check found each.

It does not check that a relay syncs before it reports, since a killed process loses no write; `check_store_history.py` and the studies drop unsynced writes.
Nor does it cover real devices, commands over IEC 104, a black start or a loss with no network.

## Results

Fifteen runs, of seeds 907000001 to 907000015, were made on 4 cores while the decision was still changing, so they are of eight builds. Each had about
4,200 requests, 250 commands, 1,700 views, 220 openings and 100 closings. **Every promise about records and switching held in all of them:** the log,
closings, restore, the rotating outage, change control, the audit trail, tags, accounting, the webhook and IEC 104. The faults were all in the decision.

Existing sweeps end 10 s after their last loss, and draw few faults. So the same workload was also drawn as 120 studies of 105 s, from seed 907100000, half of
them with batteries. Of those, 20 broke a promise, 11 at or after a split.

| Fault | Cause | State |
|---|---|---|
| Feeders opened with no loss while batteries handed their output back, 5 times in 2 runs | The hand-back counts as negative progress of the cut. With no deficit due the target was 0, so any disturbance showed a shortfall | Fixed: `sag-while-batteries-hand-back` |
| A battery's whole relief was withdrawn 13 s after a trip | A concentrator that restarted in its ramp took too low a base, and read the rest of the ramp as a faulty meter | Fixed: `BatteryInRamp` |
| A round skipped up to 13 healthy feeders, in 5 studies | A concentrator that had sent summaries alone took the third of the fleet that it does not serve for cut off | Fixed: `restarted-concentrator-misses-first-loss` |
| A split's late round shed 4 to 11 MW over the import, in 7 runs | The import was biased, and the round aimed above it | Partly fixed: `split-among-failing-concentrators`. One final run still shed 13.8 MW for 8.6 |
| A cut-off relay of rank 3 stayed closed beside batteries | Not traced | Open: `cut-off-relay-stays-closed-beside-batteries` |
| After a split, some substations opened 0.3 to 0.8 s late, in 6 runs | Each had a concentrator that had failed or just returned. A guess: a concentrator passes on no round for islands that it has not found yet | Open; about 50 studies did not show it |
| Relief of 23 MW was taken back as a concentrator failed, in 1 run | A restarted concentrator's first frames lacked the meters, so it counted the batteries' earlier offset as new relief. No study showed it until their meters were silenced | Fixed: `restarted-concentrator-first-hears-battery-offset` |
| A trip 30 s after a split also opened feeders of the other island, in 1 run | Not traced | Open; 10 studies did not show it |
| A top-up reopened two restored feeders, 41 s after the last trip, in 1 run | A guess: the batteries' fade during a concentrator's pause was a shortfall of the old incident | Open; 6 studies did not show it |

Two results were the check's own. A view arrived 2.02 s old because the client had waited 0.6 s for a core; it now runs at the servers' priority. The
first run shared its cores with a build, and its store stalled for 18 s. The cause is not known, and it has not recurred; the check now records the disk's
latency. A first guess about the hand-back, that a gap in a meter's readings passed for lost relief, was wrong.

## The final commit

On c778d18e, **neither of two runs held every promise.** Each broke one at its split: seed 907000021 shed 13.8 MW for an import of 8.6 MW, and in seed 907000022
three feeders opened 0.6 s after higher ranks. Every other check held in both. The four acceptance scenarios held with real processes, by the product's verdict and by
the acceptance checker.

A review of every test and judge that had changed since 9bd5127e found none that was eased. The verdict has two new excuses, each tested both ways: for the trip of a
unit that is already offline, and for not shedding the loss of an island's last machine. Three new known failures pass on 9bd5127e with neither meters nor backup trip, so they are
regressions: `partial-return-recovers-late`, `shielded-bus-refuses-round` and `starting-unit-trips-in-sag`.

## The upgrade from c057425d

`check_upgrade.py` passed both ways. Online, the restore in progress continued through each server's `apply` and completed, and a trip was shed within 1% with
old relays under new servers, and again afterward. Offline, the data directories and a backup opened with every log entry, audit entry, incident, setting and tag.
A restore that every host's stop had interrupted ended as `frequency_not_steady`, and that of the backup as `store_rolled_back`.

On the final commit the offline check first failed: three closings that the backup lacked were not yet logged again when it looked. It waits 20 s from the hosts'
start, and the leader needs up to 20 s from its election. In a repeat that waited 32 s they were there after 22 s. That wait is too short, so the check can fail falsely.

## The scripts of earlier findings

On 9bd5127e, of 106 scripts, 80 ran as they were and showed no bug, those of `devices` once the software PMU had regained the defaults that they use. Those that failed
six at a time on 8 cores were repeated alone. The rest:

| Scripts | Why | Result |
|---|---|---|
| All 19 of `history` | Their harness finds the plant's readings from the end of the process bus's file, which has grown | With that offset corrected in a copy, none shows its bug. `tagged_feeder_closes` must also repeat a tag that is refused as `close_in_progress` |
| `gateway_disk_blocks_trips`, `gateway_without_counts_recloses` | Their point map lacks `remote_point`, so `restore --all` skips the feeders | With it added in a copy, neither shows its bug |
| `negative_telemetry`, `protection_disables_fallback`, `retired_feeder_opens` | The product now refuses their input | `Commissioning`, `Settings.ChangeThatRemovesTheFirstFixedStagesIsRefused` and `revision_test.cpp` assert each refusal |
| `report_judges_net_deficit` | It waits for "held" or "BROKEN", and the report says "cannot be judged" | `IncidentApi.ShedIsBrokenOnlyIfFrequencyConfirmsTheError` |
| `slow_start_collapses_plant` | **It shows.** Its plant is unstable with no event, and collapses about 9 s after it starts. On 2 cores arming now takes 10 to 12 s, against 8 to 9 s in c057425d | The known failure `unstable-grid` |

Only 16 were repeated on the final commit: those of `decision`, and three of `losses`. Fourteen showed no bug, and `protection_disables_fallback` is refused as above.
**`second_trip_without_network` now shows:** 79 to 86% of the second loss was shed in 4 of 5 runs, against 99 to 103% in 4 of 4 on 9bd5127e. Its study sheds 100.7% on both.
Eight runs of four builds in between gave 85 to 116%, but two at a time shared 4 cores, so they name no commit.
