# Guard removal

Its guards of the shed decision are [deleted](old-decision-removal.md) with that decision. The others remain.

A passing test shows nothing unless it can fail. Each guard below was removed in turn at commit
`a3dd321`, and its library's tests were run without the real-time suites. One uncommitted edit put
every removal behind an environment variable, so one build served all 31. Each named test passes
with no removal selected. Existing tests detected 29 removals, and two needed new tests.

## Log and table age

| Guard | Edit | Test that fails |
|---|---|---|
| The relay's fsync | `synchronous = OFF` in `relay/daemon/database.cpp` | `DiskThreadTest.ConfirmedWriteSurvivesAPowerLoss` |
| A record is sent only after its sync | No `is_pending` check in `relay/log/breaker_log.cpp` | `EventLogTest.ReportsNothingUntilSlowWriteCompletes` |
| So is the breaker's position | `BreakerLog::is_synced` is always true | `EventLogTest.ReportsNothingUntilSlowWriteCompletes` |
| Table age limit | 24 h more in `relay/node/table_holder.cpp` | `TableTest.UsesOnlyFixedStageAfterExpiry` |
| The decision obeys it | 24 h more in `Protection::set_table` | `ProtectionTest.UsesOnlyItsFixedStageOnceItsTableHasExpired` |
| So does the latched table | No `is_fresh` check in `relay/decision/table_latch.cpp` | `TableLatchTest.NewerTableDoesNotExtendTheLatchedOne` |
| Idempotent append | `LogWriter` ignores `contains_record` | `ReplicatedLog.ListsAnOpeningOnceWhenTheLeaderFailsBeforeItAcknowledges` |
| Idempotent append and queue | `contains_record` is always false | `ReplicatedLog.BecomesCompleteAgainAfterABackupIsRestored` |
| Idempotent apply | `EventLog::add_entry` always appends | `ReplicatedLog.UpgradesANeighboursRecordAndKeepsItsCommitTime` |

## Rounds

| Guard | Edit | Test that fails |
|---|---|---|
| Concentrators send summaries | `send_summary` sends nothing | `Study/ScenarioFile.HoldsEveryPromise/largest_unit_trip` |
| Summaries carry the round | `send_summary` clears it | `Study/ScenarioFile.HoldsEveryPromise/largest_unit_trip` |
| Relays follow rounds | No `follow_round` call | `ProtectionTest.FollowsARoundThroughItsRankAndRecordsTheReason` |
| A round expires | Ignore `expiry_ns` | `ProtectionTest.RefusesAnExpiredRoundAndOneOfAnotherOrder` |
| A quiet trace refuses a round | No `contradicts_round` call | `ProtectionTest.RefusesARoundWhileItsOwnTraceIsQuiet` |
| Rounds that queued during a pause are ignored | No `is_draining` check | `RelayTest.IgnoresRoundsWhileItDrainsItsQueueAfterAPause` |

With no summaries, relays decide alone: they shed 94.4% of the deficit and hold frequency, but break
the order. Summaries without rounds are worse. They inhibit the standalone scheme, and the nadir is
48.465 Hz.

## Undervoltage blocking

| Guard | Edit | Test that fails |
|---|---|---|
| At the relay | A threshold of 0 in `SampleSupervisor` | `ProtectionTest.UndervoltageBlocksEveryLocalElement` |
| A decaying bus above the threshold | No `detect_decay` call | `Supervision.NeverAcceptsTheFrequencyOfADecayingBus` |
| At the concentrator | No threshold in `FleetTrace::add_frame` | `FleetTrace.IgnoresTheFrequencyOfBusesBelowTheUndervoltageSetting` (new) |

## Restore interlocks

Each edit made one condition always hold.

| Condition | Test that fails |
|---|---|
| 30 s of steady frequency | `RestoreInterlock.NeedsThirtySecondsOfSteadyFrequency` |
| 30 s without an automatic opening | `RestoreInterlock.NeedsThirtySecondsWithoutAnAutomaticOpening` |
| A current frequency measurement | `RestoreInterlock.NeedsACurrentFrequencyMeasurement` |
| Every breaker read since the incident | `RestoreInterlock.NeedsEveryBreakerReadSinceTheIncident` |
| Every counted opening committed | `RestoreInterlock.NeedsEveryOpeningCommitted` |
| Fresh unit telemetry | `RestoreInterlock.NeedsFreshTelemetry` |
| Headroom for the next feeder | `RestoreInterlock.NeedsHeadroomForColdLoadAboveTheReserve` |
| Headroom for the whole step | `Restore.StopsAtTheSpinningReserveDespiteLateTelemetry` |
| Spinning reserve | `RestoreInterlock.NeedsHeadroomForColdLoadAboveTheReserve` |
| No do-not-close tag | `Restore.NeverClosesATaggedFeeder` |
| No tags lost with the store | `StoreRollback.ReplacedStoreContinuesTheVersionsAndBlocksRestoreUntilAcknowledged` |
| At the relay: no incident | `SwitchOrderTest.RefusesCloseDuringIncident` |
| At the relay: steady frequency | `SwitchOrderTest.RefusesCloseUntilOneSecondAfterAnOverFrequency` (new) |

## Defects of the tests

- **The relay's steady frequency.** `RefusesCloseOutsideSteadyBand` detected this removal under the
  previous estimator, and no longer does: its step to 49.7 Hz also trips the incident check. The new
  test uses over-frequency.
- **Undervoltage at the concentrator.** No unit test detected it. The scenario files were not tried.
- **An endless test.** Without the fsync, `FailedSyncTest` wrote forever while it waited for the sync
  that it had set to fail. It now asserts that each write has a sync.

## The first pass

These removals were made at `fde1d77` and `b1c49d4`, with one edit and one build each, and were not
repeated. Paths and tests are those of that code, whose shed decision used leases and notices. That
pass also removed 12 guards of the leases and notices, and a test failed for each; `dd4a1ec` has the
table.

### Other hazards of the design

| Guard | Edit | Test that fails |
|---|---|---|
| A silent relay counts until its table expires | Disarm it at once | `Tables.LetAnExporterActWhileASilentRelayMayHoldATableThatArmsIt` |
| The table is latched at the onset | Latch each new table | `TableLatchTest.IgnoresATablePlannedDuringTheIncident` |
| Age counts from the oldest input | Ignore `oldest_input_lead_ms` | `TableTest.AgeCountsFromOldestInputNotFromDelivery` |
| The echo is of this boot | Ignore `echo_boot_id` | `TableTest.IgnoresEchoOfEarlierBoot` |
| Queued samples are discarded | No `is_stale` check | `RelayTest.DiscardsSamplesQueuedDuringPause` |
| No late cut after a pause | Ignore `start_time_` | `TripControlTest.ActsOnlyOnALossThatFollowsItsLastPause` |
| Trip commands expire | Expiry after 1 h | `TripControlTest.CommandExpiresWithinTheOrderAllowance` |
| A new order activates after 30 s | Activate at once | `Settings.PriceActivatesAfterEveryTableWithoutItHasExpired` |
| Fixed stages lie below the nadir | First stage at 49.0 Hz | `FixedStages.LieBelowTheAdaptiveLimitAndSkipUnsheddableFeeders` |
| Neighbours corroborate a notice | Any neighbour supports any cut | `IncidentAggregator.DropsANoticeThatTheSendersNeighboursContradict` |
| A follower needs its own evidence | Ignore `loss_probability` | `Protection.IgnoresANoticeWhileItsOwnTraceShowsALineFault` |
| A table's values are finite | No `has_finite_values` check | `TableTest.RejectsInvalidTablesAndKeepsAcceptingValidOnes` |
| A close names its operation count | Accept any count | `SwitchOrderTest.DelayedCloseDoesNotUndoLaterOpening` |
| A cold start waits for every store member | Wait for none | `MembershipRules.MajorityWaitsForAbsentMemberUnlessDeclaredLost` |
| The most complete log founds the store | Ignore the last term | `MembershipRules.LastTermOutranksLastIndex` |
| Only this system's openings are restored | Always true | `Restore.NeverClosesAFeederThatSomethingElseOpened` |
| No excursion since the restore began | Always true | `Restore.ExcursionEndsOrdersBeforeACommitAndTheRestoreDoesNotResume` |
| A restore is accepted only once a breaker has closed | Always true | `Restore.IsAcceptedOnlyOnceABreakerHasClosed` |
| Writes are fenced by compare-and-swap | No comparison | `Capacity.RestartedNodeHasTheSameLogAfterRandomTrims` |

### Real-time guards

Three more guards were removed, and only the named test was run.

| Guard | Edit | Test that fails |
|---|---|---|
| The source wakes a group whose relay has failed | No second pass in `bus/wake_tree.hpp` | `WakeTreeRealTime.WakesEveryMemberThoughMostNeverPropagate` |
| A store member rejoins as a learner | `become_voter` restarts etcd on any existing log | `RecoveryRealTime.OldDiskDoesNotVoteWithLaggingMember` |
| Short deadlines on a paused etcd leader | One more hour for a transaction in `etcd/client.cpp` | `ClientRealTime.RequestToPausedMembersEndsAtItsOwnTimeoutAndKeepsTheConnection` |

### Removals that no test detected at first

- **A follower's own evidence.** The test used a quiet trace. That has no incident, so the notice
  never reached the check. The new test uses a shallow line fault, which begins one.
- **No late cut.** The test dropped the samples of the pause, and the estimator discards its
  incident after such a gap, which hid the guard. The new test drives `TripControl` alone.
- **Finite table values.** The test's only NaN was the kinetic energy, which a range check also
  rejects. It now also has a NaN threshold and an infinite unit output.
- **Silent relays.** The first edit removed one of the two branches that keep a row silent, and the
  other gave the same rows. That was a wrong edit, not a missing test.
- **Ignoring statuses for 40 ms after a pause.** `TripControl` also refuses a loss that precedes the
  pause, so no trip showed the difference. The new test checks that a poll gets no reply.
- **Six of the eleven guards added with leases:** acknowledgement, the wait for the last lease, the
  peer's agreement, the probable loss, the notice's order and the missed cut. The random protocol
  test detected none of them in the seeds that it runs. Each now has a test of its own.
- **The old disk.** The test saved it just after the third member's promotion, and the two restarted
  members then answered nothing even without the guard, probably because their disks did not yet list
  both as voters. With 10 writes first, the unguarded store answers with 10 of 110 confirmed keys.
- **Short deadlines.** The failover test has no time limit, and gRPC's keepalive ends the call after
  about 3 s. The new test checks that a short request ends while a longer one is still pending.

## The third pass

The connected decision was replaced by event playback, so all 31 removals of the first four tables
were repeated at `e3c4092`, by the same method. Each test that those tables name failed again. Three
more restore conditions were removed, and an existing test detected each.

| Condition | Test that fails |
|---|---|
| An unreachable breaker was read after its last order expired | `CommandRace.RestoreNeedsAReadingOfABreakerThatMayHaveObeyedAManualShed` |
| Only this system's openings are restored | `Restore.NeverClosesAFeederThatSomethingElseOpened` |
| The relay is not in shadow mode | `Restore.SendsNoOrderToARelayInShadowMode` |

- **The run with no removal found a defect.** The five `DeficitTracker` tests crashed, because their
  plant had no dispatch. With one, three failed and the two that expect no deficit passed: the model
  listed no tabled units, so the tracker took every unit for offline. The fixture was corrected, with
  no change to an expectation. The removals in that library ran without these five.
- **A loss with no source.** If the lost 100 MW was not online as a source, the plant adds it as load.
  After 400 ms the tracker then reads 110 to 116 MW at 4 of 8 buses. With the source online, as in
  scenarios, all 8 are within 10 MW.
- **Summaries.** No other unit test of `concentrator/incident` detects their removal, or that of their
  round. The scenario file does.
- **A store member's syncs had no test.** They are three: of a replacement's tree, of `member.toml`, and
  of its directory after the rename. `MemberDiskSyncTest.SyncsAReplacementBeforeTheStateFileNamesIt` is
  new, and fails without each. It records the calls of fsync, and does not simulate a power loss.

The real-time guards and the other hazards of the first pass were not repeated.
