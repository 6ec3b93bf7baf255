# Guard removal

A passing test shows nothing unless it can fail. Each guard below was removed by one edit, its
library's tests were rebuilt and run without the real-time suites, and the edit was reverted. Every
suite passed before the first edit. The tables name one of the tests that failed.

## Log, table age and notices

| Guard | Edit | Test that fails |
|---|---|---|
| The relay's fsync | `synchronous = OFF` in `runtime_relay/database.cpp` | `DiskThreadTest.ConfirmedWriteSurvivesAPowerLoss` |
| A record is sent only after its sync | No `is_pending` check in `relay/breaker_log.cpp` | `EventLogTest.ReportsNothingUntilSlowWriteCompletes` |
| So is the breaker's position | No `is_synced` check in `relay/event_log.cpp` | `CrashTest.LogsOpeningUnderOneKey` |
| Table age limit | Expiry after 24 h in `relay/table_holder.cpp` | `TableTest.UsesOnlyFixedStageAfterExpiry` |
| Age limit of the latched table | No `is_fresh` check in `protection/table_latch.cpp` | `TableLatchTest.ExpiresTheLatchedTable` |
| Idempotent append | `LogWriter::is_committed` returns false | `ReplicatedLog.ListsAnOpeningOnceWhenTheLeaderFailsBeforeItAcknowledges` |
| Idempotent apply | `EventLog::apply_record` always appends | `ReplicatedLog.UpgradesANeighboursRecordAndKeepsItsCommitTime` |
| Sending notices | No `set_notice` call | `Protection.OpensInsideSixtyPercentWithNoMessageAndSendsANotice` |
| Following notices | No `follow_notice` call | `Protection.FollowsOnlyAFreshNoticeThatCoversAndCountsIt` |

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
| Headroom | `RestoreInterlock.NeedsHeadroomForColdLoadAboveTheReserve` |
| Spinning reserve | `Restore.StopsAtTheSpinningReserveDespiteLateTelemetry` |
| No do-not-close tag | `Restore.NeverClosesATaggedFeeder` |
| Opened by this system | `Restore.NeverClosesAFeederThatSomethingElseOpened` |
| No excursion since the restore began | `Restore.ExcursionEndsOrdersBeforeACommitAndTheRestoreDoesNotResume` |
| At the relay: no incident | `SwitchOrderTest.RefusesCloseDuringIncident` |
| At the relay: steady frequency | `SwitchOrderTest.RefusesCloseOutsideSteadyBand` |

## Other hazards of the design

| Guard | Edit | Test that fails |
|---|---|---|
| A silent relay counts until its table expires | Disarm it at once | `Tables.CountASilentRelayUntilItsTableHasExpired` |
| The table is latched at the onset | Latch each new table | `TableLatchTest.IgnoresATablePlannedDuringTheIncident` |
| Age counts from the oldest input | Ignore `oldest_input_lead_ms` | `TableTest.AgeCountsFromOldestInputNotFromDelivery` |
| The echo is of this boot | Ignore `echo_boot_id` | `TableTest.IgnoresEchoOfEarlierBoot` |
| Queued samples are discarded | No `is_stale` check | `RelayTest.DiscardsSamplesQueuedDuringPause` |
| No late cut after a pause | Ignore `start_time_` | `TripControlTest.ActsOnlyOnALossThatFollowsItsLastPause` |
| Trip commands expire | Expiry after 1 h | `TripControlTest.CommandExpiresWithinTheOrderAllowance` |
| A new order activates after 30 s | Activate at once | `Settings.PriceActivatesAfterEveryTableWithoutItHasExpired` |
| Fixed stages lie below the nadir | First stage at 49.0 Hz | `FixedStages.LieBelowTheAdaptiveLimitAndSkipUnsheddableFeeders` |
| Neighbours corroborate a notice | `is_corroborated` returns true | `IncidentAggregator.DropsANoticeThatTheSendersNeighboursContradict` |
| A follower needs its own evidence | Ignore `loss_probability` | `Protection.IgnoresANoticeWhileItsOwnTraceShowsALineFault` |
| A table's values are finite | No `has_finite_values` check | `TableTest.RejectsInvalidTablesAndKeepsAcceptingValidOnes` |
| A close names its operation count | Accept any count | `SwitchOrderTest.DelayedCloseDoesNotUndoLaterOpening` |
| A cold start waits for every store member | Wait for none | `MembershipRules.MajorityWaitsForAbsentMemberUnlessDeclaredLost` |
| The most complete log founds the store | Ignore the last term | `MembershipRules.LastTermOutranksLastIndex` |
| Writes are fenced by compare-and-swap | No comparison | `Commands.ApplyOnceWhenRepeatedAfterAnUnknownOutcome` |

Three guards have real-time tests but were not removed: rejoining etcd as a learner
(`RecoveryRealTime.OldDiskDoesNotVoteWithLaggingMember`), short deadlines on a paused etcd leader
(`ClientRealTime.FailsOverFromPausedOrIsolatedLeader`) and the shared-memory fan-out
(`WakeTreeRealTime.WakesEveryMemberThoughMostNeverPropagate`).

## Removals that no test detected at first

- **A follower's own evidence.** The test used a quiet trace. That has no incident, so the notice
  never reached the check. The new test uses a shallow line fault, which begins one.
- **No late cut.** The test dropped the samples of the pause, and the estimator discards its
  incident after such a gap, which hid the guard. The new test drives `TripControl` alone.
- **Finite table values.** The test's only NaN was the kinetic energy, which a range check also
  rejects. It now also has a NaN threshold and an infinite unit output.
- **Silent relays.** The first edit removed one of the two branches that keep a row silent, and the
  other gave the same rows. That was a wrong edit, not a missing test.
- **Ignoring statuses for 40 ms after a pause** (`PauseDetector::is_draining`) still fails no relay
  test. `TripControl` also refuses a loss that precedes the pause, so it is a second guard.
