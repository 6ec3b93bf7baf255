# Guard removal

A passing test shows nothing unless it can fail. Each guard below was removed by one edit, its
library's tests were rebuilt and run without the real-time suites, and the edit was reverted. Every
suite passed before the first edit. The tables name the first test that failed. All 54 removals now
fail a test: 44 at commit `fde1d77`, seven with the tests of `b1c49d4`, and three with real-time tests.

## Log, table age and notices

| Guard | Edit | Test that fails |
|---|---|---|
| The relay's fsync | `synchronous = OFF` in `runtime_relay/database.cpp` | `DiskThreadTest.ConfirmedWriteSurvivesAPowerLoss` |
| A record is sent only after its sync | No `is_pending` check in `relay/breaker_log.cpp` | `EventLogTest.ReportsNothingUntilSlowWriteCompletes` |
| So is the breaker's position | No `is_synced` check in `relay/event_log.cpp` | `EventLogTest.ReportsNothingUntilSlowWriteCompletes` |
| Table age limit | Expiry after 24 h in `relay/table_holder.cpp` | `TableTest.AgeCountsFromOldestInputNotFromDelivery` |
| Age limit of the latched table | No `is_fresh` check in `protection/table_latch.cpp` | `Protection.UsesItsFixedStageOnceItsTableHasExpired` |
| Idempotent append | `LogWriter` ignores `contains_record` | `ReplicatedLog.ListsAnOpeningOnceWhenTheLeaderFailsBeforeItAcknowledges` |
| Idempotent apply | `EventLog::apply_record` always appends | `Capacity.RestartedNodeHasTheSameLogAfterRandomTrims` |
| Sending notices | No `set_notice` call | `Protection.OpensInsideSixtyPercentWithNoMessageAndSendsANotice` |
| Following notices | No `follow_notice` call | `Protection.FollowsOnlyAFreshNoticeThatCoversAndCountsIt` |

## Leases and notices

Each edit made one condition always hold.

| Guard | Test that fails |
|---|---|
| A lease expires | `Protection.FollowsOnlyAFreshNoticeThatCoversAndCountsIt` |
| An awaited or excluded relay has no lease | `FleetProtocol.NeitherOverShedsNorBreaksTheOrderUnderRandomFaults` |
| A relay opens on the fleet's load only when acknowledged | `Protection.OpensOnTheFleetsLoadOnlyWhenItIsAcknowledged` |
| A relay is replaced only after its last lease | `OverdueRelay.IsReplaceableOnlyAfterItsLastLeaseAndTheBreakerTime` |
| An exclusion outlasts every load that omits the relay | `FleetProtocol.NeitherOverShedsNorBreaksTheOrderUnderRandomFaults` |
| Both concentrators agree on an exclusion | `OverdueRelay.IsExcludedOnlyOnceARunningPeerAgrees` |
| The fleet's estimates can reject a notice | `IncidentAggregator.LetsManyCurrentEstimatesOverruleTheSendersNeighbours` |
| A notice needs a second relay with a probable loss | `FleetEvidence.SupportsACutOnlyIfAnotherRelayFindsALossProbable` |
| A proposal needs five buses | `IncidentAggregator.AcceptsAProposalOnlyAsFarAsFiveBusesSupportIt` |
| A notice names the follower's order | `Protection.FollowsOnlyANoticeInItsOwnOrder` |
| A relay that missed a cut does not lead | `Protection.DoesNotLeadAfterACutThatItMissed` |
| Statuses that queued during a pause are ignored | `RelayTest.IgnoresStatusesWhileItDrainsItsQueueAfterAPause` |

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
| Spinning reserve | `RestoreInterlock.NeedsHeadroomForColdLoadAboveTheReserve` |
| No do-not-close tag | `Restore.NeverClosesATaggedFeeder` |
| Opened by this system | `Restore.NeverClosesAFeederThatSomethingElseOpened` |
| No excursion since the restore began | `Restore.ExcursionEndsOrdersBeforeACommitAndTheRestoreDoesNotResume` |
| Accepted only once a breaker has closed | `Restore.IsAcceptedOnlyOnceABreakerHasClosed` |
| At the relay: no incident | `SwitchOrderTest.RefusesCloseDuringIncident` |
| At the relay: steady frequency | `SwitchOrderTest.RefusesCloseOutsideSteadyBand` |

## Other hazards of the design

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
| Writes are fenced by compare-and-swap | No comparison | `Capacity.RestartedNodeHasTheSameLogAfterRandomTrims` |

## Real-time guards

Three more guards were removed, and only the named test was run.

| Guard | Edit | Test that fails |
|---|---|---|
| The source wakes a group whose relay has failed | No second pass in `bus/wake_tree.hpp` | `WakeTreeRealTime.WakesEveryMemberThoughMostNeverPropagate` |
| A store member rejoins as a learner | `become_voter` restarts etcd on any existing log | `RecoveryRealTime.OldDiskDoesNotVoteWithLaggingMember` |
| Short deadlines on a paused etcd leader | One more hour for a transaction in `etcd/client.cpp` | `ClientRealTime.RequestToPausedMembersEndsAtItsOwnTimeoutAndKeepsTheConnection` |

## Removals that no test detected at first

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
