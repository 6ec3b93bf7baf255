# Removing the old shed decision

## Problem

Two decisions existed behind `[system] measured_decision`. The old one had grown by one rule for each failing seed, and its failure rate had
stopped falling ([measured decision](measured-decision.md), [local decision](local-decision.md)). Keeping both doubled every test of the trip path,
and with the setting on, the old one still ran: relays voted, and coordinators trained its signatures.

## Choice

The old decision is deleted, and not kept as a switch. No user could want it: it needs its own messages and models, and causes collapses that
fixed stages avoid. Commit `e8cfeeec` has both decisions, and `c057425d` is the last release with the old one.

The work had three steps, so that failures of the new decision could be fixed meanwhile on the results that the final tree would give.

| Step | Effect by itself |
|---|---|
| With the setting on, no votes, signatures or step responses | One study of `largest-unit-trip` took 5.8 processor seconds in place of 8.3, with the same verdict and relief time |
| `Protection` split into `ConnectionSupervision`, `RoundFollower` and `DisturbanceTracker`; the RoCoF baseline moved to `sim/baselines` | None: five scenarios gave the same output with either decision |
| The deletion | The decision, estimation and facts of concentrators and relays went from 25,688 lines to 15,042. `c057425d` had 12,964. The aim of 7,000 is missed: fixes had just added 5,685 lines |

## What depended on the old decision without saying so

- **Votes were also a signal of urgency.** A vote made a host's gateway poll reports every 1.8 ms in place of 10, and a concentrator batch them for
  1 ms in place of 4. Now a lead relay that sees frequency fall after a jump notifies the gateway, and a concentrator shortens its pause while it sends summaries.
  The gain of that was not measured by itself.
- **Voters are also woken first,** and with backup trip they open their whole substation. That role stays, as `is_lead`, with the same field number.
- **The report of 78 bytes** has no breaker masks, and the new decision read only the masks. The first plan was to send the full report always, but
  an earlier concentrator rejects it, which would disarm updated relays during an upgrade. A concentrator now derives the masks from the readiness.
  Studies pass reports as structures, so only `DevicesRealTime.Commissioning` showed this: no round came, and the relays shed alone after 0.77 s.
  24 studies of that test's gateway failover were a wrong guess.
- **A restart of the whole stand-in after a trip** shed 12 to 17 MW in 4 of 4 tries. Telemetry listed the restarted unit as online a moment after the
  first frames, and its model's settling passed for a loss. Test: `IncidentAccount.UnitThatTelemetryShowsLateMakesNoStep`.
- **A relay that restarted in an emergency** had seen no live round, and took the fleet for failed. It now counts the expired round of a summary.
- **The new model is larger,** and at one request of 32 chunks for each 100 ms a fleet armed up to 0.3 s later: 5 of 25 scenario files missed their `warm_up_s`.
  A relay now asks again as soon as an answer is complete, and the 24 earliest files all arm in time.
- **The model's format version is unchanged.** A cached model of `c057425d` still gives its units, and a stand-in of that release starts with its log and incidents.

`naive_load_lag_s` and `naive_shared_queue` stay in the row planner and the transport. Each is one branch outside the trip path, and real processes
need them to reproduce their failures. For the same reason `zomara-relay` links `sim/baselines`.

## Known failures

Of the 66 files, 28 hold with both wirings under the new decision, and are now scenarios. They keep their names, seeds and events. These became worse:

| File | Before | At the switch |
|---|---|---|
| `severely-overloaded-relay-hosts`, full wiring | Under 48.8 Hz | A collapse |
| `largest-trip-in-short-bus-outage`, basic | Broken order | 48.75 Hz, and 114% shed |
| `loss-at-power-station-is-oversized`, full | An over-shed | 135% shed, and 51.2 Hz |
| `cut-off-relays-oversize-trip-after-load-drop`, full | Held | 112% shed |
| `cut-off-relay-takes-shed-for-return`, basic | A relay stayed closed | 113% shed |

## Deleted tests and their replacements

A test with the same name has the same cases and limits, unless a note says otherwise.

| Deleted | Replacement |
|---|---|
| `DeficitTracker.*` | `IncidentAccount.*`, with the same names |
| its `CountsALastingIndistinctLossBeyondTwoLoadSwitchings`, `KnownIssueDeficitTracker.*` | `IncidentAccount.CountsALastingLossWhoseFlowsAreIndistinctAtFirst`, which now holds for 11 MW too |
| its `KeepsTheSizeOfAStepAcrossAGapInTheOpenings` | None: it tested the forgetting of an incident, which no longer happens. Scenarios `leader-missed-openings`, `missing-frame-in-shed` |
| `UnitStates.WidensOverdueTelemetry` | Moved to `unit_states_test.cpp` |
| `FleetLoadTest.*`, `BackupFleetTest.*`, `FleetLoad.LoadThatMayOpenNeverExceedsTheLimit` | `FleetCounting.*`, `BackupFleetCounting.*`, `FleetLoad.*`. A relay now counts as silent after 1.1 s in one test, where it was 1 s |
| its `RoundIncludesAHealthyRelayWhoseReportsAreDelayed`, `ReplacesARelayWithDelayedReportsThatMissesItsRound` | `IncludesARelayWithDelayedReportsInOneRoundAndThenReplacesIt` |
| its `DeepFallReplacesARelayWithDelayedReportsAtOnce` | `FleetCounting.ReplacesARelayWithDelayedReportsAtOnceOnRequest`. No unit test shows that a deep fall makes that request |
| its `AwaitsTheOpeningOfARelayWhoseSamplesAreLate`, `AcceptsLaterReportsOnlyWhileMostAreLate` | `CountsEveryRelayAndAwaitsItsOpeningIfAllReportsAreLate`; `FrameBuilderTest.OneSlowSubstationDoesNotDelayEveryFrame` |
| its `AllowsForTheErrorOfUnreportedLoadsBeforeAndAfterTheyOpen` | Scenarios `load-rises-on-cut-off-relays`, `load-ramps-up-on-cut-off-relays`, `cut-off-relays-shed-risen-load` |
| its `RejectsImpossibleLoads`; `MovementList.RejectsImpossibleValues`; `FrameAssembler.RejectsMalformedMedians`, `IgnoresTheMediansOfBusesBeyondItsGrid` | `ReportMergerTest.RejectsAReadingThatDoesNotFitTheGridOrTheClock`; the fuzz target `fact_update` |
| The histogram tests of `FleetLoad` and `FeederAddition` | `FleetLoad.LargeFeederCountsWhollyAgainstTheLimit`. No histogram exists |
| `ShardRoster.IsCurrentOnlyWithEveryRowAndRecentReports`, `FeederAddition.RosterNeeds*` | `FeederAddition.LedgerNeedsNoRowForAFeederThatTheLeaderLacks`; scenario `concentrator-gap-before-trip` |
| `ShardRoster.MessagesOfTheLargestFleetFitADatagram`, `MovementList.PartsOf*` | `ClosedLoop.MessagesOfTheLargestFleetFitADatagram` |
| `Membership.*`, and the coverage of two absent concentrators | None leads, and no unit test covers `has_whole_view`. Scenarios `concentrator-returns-with-old-rows`, `concentrator-returns-with-old-order`, `trip-with-flapping-links` |
| `FrameAssembler.*` | `FrameBuilderTest.*`, `ReportMergerTest.OneBadSensorMovesNeitherFrequencyNorLoad` |
| `MovementLedger.*` | `ShedLedgerTest.AnOlderReadingDoesNotUndoAnOpening`, `AnOperatorsOpeningIsNoPartOfTheCut`; `FleetCounting.CountsASecondOpening*` |
| `BalanceFilter.*` | `FitLevels.*`. `PrefersDriftOnlyForAStepThatReturns` has none, because a return is now a step of its own: `ClosedLoop.ShedsNothingForGenerationThatReturnsAfterAFault` |
| `UnitBreakers.*` | `ClosedLoop.NoFaultyMeterOpensAnythingOrMisleadsALaterTrip` |
| `VotePoolTest.*`, `VoteEntry.*` | No votes exist. That one bus can neither cause nor veto a shed: `IncidentAccount.ExcludesOneBusWithAWrongFrequency`, `SizesATripWhileOneBusIsFrozen` |
| `StepBound.*`, `DeficitBound.*`, `UnmeteredGeneration.*` | The properties of `SelectRank`; `ClosedLoop.OpensNothingForAFaultOfAnyResistance`; `IncidentAccount.SizesAddedLoadWithinTheTolerance` and `ReleasesAtMostTheLossAndOnlyKnownGenerationWhileAFaultIsPossible`, which has 24 seeded cases where there were properties. The unmetered generation no longer comes from headers |
| `LossPosterior.*`, `Identification.BoundsEachLoss*` | `LossBelief.*`, `Identification.*` in `loss_belief_test.cpp`. **Weaker:** its three losses with no unit were added load, and are now generation. As added load, only 24 to 26 of 40 buses bound two of them, where 36 did: `KnownIssueIdentification` |
| `Identification.FindsNoLossInFaultsOrLoadRejection` | `CutOffRelay.StaysClosedInSagsAndLoadRejections`, which follows each event for 1.9 s in place of 0.4 |
| `FallMeasures.*` | Helpers of the old rules. `CutOffRelay.StaysClosedInAForcedOscillation`, `FieldEvents.*` and `RelayReplay.StaysClosedOnSags` are kept |
| `SwingModel.ImbalanceBound*`, `Baseline.*` | Helpers of the old rules. `LocalDecision.ActsOnAFallThatNothingExplainsWithinItsImbalance` has the same bounds for a relay |
| `ModelBuilder`'s tests of signatures, step responses and votes | The same checks on the incident responses. A wide inertia is now compared with the default by itself, and not together with narrowed loads |
| `ResponseModel.KeepsOneFiniteStepResponseForEachSource` | `RejectsImpossibleValues` |
| `UnitTelemetry.RocofExcludesTheInertiaOfLostAndOfflineUnits` | `SwingModel.TripRemovesInertiaFromItsSampleUntilItIsUndone` |

## Tests whose limits changed

`CutOffRelay.*` now sets `backup_trip` to false. Its relays never had neighbours, and the new rules leave failed relays' feeders to backups if the setting is on.

Two tests asserted the old schedule of a cut-off relay, and now assert the times of `CutOffContract`, which is later. A weak area's trip looks like an uncleared
fault until 400 ms: at 280 ms, 96 of 190 faults opened a relay.

| Test | Before | Now |
|---|---|---|
| `RelayReplay.OpensOnUnitTripOnceAConnectedFleetWouldHaveShed` | 220 ms | 400 ms |
| `CutOffRelay.ActsEarlyWithOldTelemetryOrRoundedFrequency` | 450 ms | 1.02 s |

`KnownIssueCutOffRelay` allowed 5 of 120 relays to open beyond the loss, and now allows the 6 that do.
