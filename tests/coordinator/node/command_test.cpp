#include <array>
#include <cmath>

#include "coordinator/node/armed_cluster.hpp"
#include "coordinator/node/capacity.hpp"
#include "coordinator/state/replica.hpp"

namespace zomara {
namespace {

using testing::ElementsAre;

const SettingsChange rotation{.should_rotate = true};

struct Commands : ArmedCluster {
  void shed_feeder_and_wait(Duration duration) {
    deliver_records({open_breaker(0)});
    run_for(duration);
  }

  std::string request_restore() { return execute_command(RestoreCommand{}).outcome.reason(); }
};

TEST_F(Commands, AreAuditedBeforeTheAnswer) {
  const SettingsChange change{.feeders = {FeederId{2}}, .continuity_price = 7};
  ASSERT_EQ(execute_command(change).status, CommandStatus::accepted);
  stored::AuditEntry entry;
  ASSERT_TRUE(entry.ParseFromString(store.get_entries().at(get_record_key(Stream::audit, 0))));
  EXPECT_EQ(entry.description(), "Change settings: continuity_price = 7");
  EXPECT_EQ(entry.operator_name(), "operator");
  EXPECT_THAT(entry.feeders(), ElementsAre(2));
}

TEST_F(Commands, ApplyOnceWhenRepeatedAfterAnUnknownOutcome) {
  set_store_links(StoreLink::loses_responses);
  EXPECT_EQ(execute_command(rotation, "first").status, CommandStatus::unknown);
  restart_all_nodes();
  run_until_table();
  EXPECT_EQ(execute_command(rotation, "first").status, CommandStatus::accepted);
  EXPECT_EQ(get_leader().get_state().settings.rotation_count(), 1);
  EXPECT_EQ(get_leader().get_state().audit.size(), 1);
}

TEST_F(Commands, TrimKeepsARestoreThatGotItsOutcomeAfterTheArchiveWasRead) {
  shed_feeder_and_wait(35s);
  feeders[0].obeys_close_orders = false;
  submit_command(get_leader_index(), {"restore", "operator", RestoreCommand{}});
  ASSERT_TRUE(run_until([&] { return !switch_orders.empty(); }));
  feeders[0].is_read = feeders[0].is_reporting = false;
  run_for(70s);
  ASSERT_TRUE(get_leader().get_state().audit.empty());
  const TrimCommand trim{now.grid - 61s};
  feeders[0].is_read = feeders[0].is_reporting = true;
  feeders[0].breaker.is_open = false;
  run_for(2s);
  execute_command(trim);
  EXPECT_EQ(get_leader().get_state().audit.front().request_id(), "restore");
}

TEST_F(Commands, FullAuditTrailAdmitsATagAndAManualShed) {
  while (get_leader().get_state().audit_size_bytes < max_audit_size_bytes) {
    execute_command(RestoreCommand{.feeders = std::vector<FeederId>(500'000)});
  }
  TagCommand tag{.feeders = {FeederId{3}}, .is_tagged = true};
  EXPECT_EQ(execute_command(tag).status, CommandStatus::accepted);
  EXPECT_EQ(execute_command(ManualShedCommand{10}).status, CommandStatus::accepted);
  tag.is_tagged = false;
  EXPECT_EQ(execute_command(tag).outcome.reason(), "audit_full");
}

TEST_F(Commands, ReadingFromBeforeTheLastPossibleRoundLeavesTheLogIncomplete) {
  shed_feeder_and_wait(5s);
  feeders[7].is_read = false;
  run_for(36s);
  EXPECT_EQ(request_restore(), "log_incomplete");
}

TEST_F(Commands, CannotReuseTheIdOfAnotherCommand) {
  execute_command(rotation, "first");
  EXPECT_EQ(execute_command(ManualShedCommand{10}, "first").outcome.reason(), "request_id_reused");
}

TEST_F(Commands, AreNotExecutedByAFollower) {
  submit_command((get_leader_index() + 1) % 3, {"first", "operator", rotation});
  EXPECT_EQ(results.at(0).status, CommandStatus::not_leader);
}

TEST_F(Commands, CannotStoreTextThatIsNotUtf8) {
  for (const std::string note : {"\xff", "\xed\xa0\x80", "a\xc3"}) {
    EXPECT_EQ(execute_command(TagCommand{{FeederId{0}}, true, note}).outcome.reason(),
              "invalid_request");
  }
  EXPECT_TRUE(get_leader().get_state().audit.empty());
}

TEST_F(Commands, EachGetOneResultInAFloodWhileTablesContinue) {
  for (int index = 0; index < 200; ++index) {
    submit_command(get_leader_index(), {std::to_string(index), "operator", rotation});
  }
  run_for(2s);
  EXPECT_EQ(results.size(), 200);
  EXPECT_EQ(get_leader().get_counters().at("commands_dropped"), 200 - 64);
  EXPECT_EQ(get_leader().get_counters().at("tables_committed"), 3);
}

TEST_F(Commands, RestoreWaitsThirtySecondsAfterAnOpening) {
  run_for(40s);
  shed_feeder_and_wait(29s);
  EXPECT_EQ(request_restore(), "frequency_not_steady");
  run_for(1s);
  EXPECT_EQ(request_restore(), "");
}

TEST_F(Commands, RestoreWaitsThirtySecondsAfterAnExcursion) {
  frequency_hz = 49.7;
  shed_feeder_and_wait(10s);
  frequency_hz = 50;
  run_for(29s);
  EXPECT_EQ(request_restore(), "frequency_not_steady");
  run_for(2s);
  EXPECT_EQ(request_restore(), "");
}

TEST_F(Commands, RestoreNeedsEveryCountedOpeningAndEveryBreakerRead) {
  feeders[7].is_read = false;
  run_for(35s);
  open_breaker(0);  // Only the second opening of this breaker is logged.
  wire::LogRecord record = open_breaker(0);
  record.set_cause(wire::CAUSE_OPERATOR);
  deliver_records({record});
  run_for(5s);
  const CommandResult result = execute_command(RestoreCommand{});
  EXPECT_EQ(result.outcome.reason(), "log_incomplete");
  EXPECT_THAT(result.outcome.feeders(), ElementsAre(0, 7));
  EXPECT_TRUE(switch_orders.empty());
}

TEST_F(Commands, RestoreNeedsEveryBreakerReadAfterATripThatLeavesFrequencySteady) {
  shed_feeder_and_wait(35s);
  feeders[7].is_read = false;
  run_for(3s);
  unit_output_mw[1] = 0;
  run_for(20s);
  EXPECT_EQ(request_restore(), "log_incomplete");
}

TEST_F(Commands, RestoreNeedsTheCheapestBreakersReadAfterAFallWithinTheSteadyBand) {
  shed_feeder_and_wait(35s);
  feeders[4].is_read = feeders[8].is_read = false;
  run_for(3s);
  frequency_hz = 49.9;
  run_for(20s);
  EXPECT_EQ(request_restore(), "log_incomplete");
}

TEST_F(Commands, OpeningByAnOperatorOrACrewDoesNotVoidAFieldCheck) {
  shed_feeder_and_wait(35s);
  feeders[7].is_read = false;
  run_for(3s);
  ASSERT_EQ(execute_command(FieldCheckCommand{SubstationId{1}}).status, CommandStatus::accepted);
  for (const auto& [feeder, cause] :
       {std::pair(1, wire::CAUSE_OPERATOR), {2, wire::CAUSE_EXTERNAL}}) {
    run_for(1s);
    wire::LogRecord record = open_breaker(feeder);
    record.set_cause(cause);
    deliver_records({record});
  }
  run_for(6s);
  EXPECT_EQ(request_restore(), "");
}

TEST_F(Commands, OpeningKeepsItsTimeAfterAnArchiveAndARestart) {
  const GridTime opening_time = now.grid;
  shed_feeder_and_wait(5s);
  feeders[0].breaker.is_open = false;
  run_for(70s);
  ASSERT_EQ(execute_command(TrimCommand{opening_time + 10s}).status, CommandStatus::accepted);
  restart_all_nodes();
  run_until_table();
  ASSERT_THAT(get_leader().get_state().log.get_entries(), testing::IsEmpty());
  EXPECT_EQ(get_leader().make_switching_context(now)[FeederId{0}].opening_time, opening_time);
}

TEST_F(Commands, ShedThatStopsEarlyRaisesAnAlarmUntilTheNextShed) {
  const auto count_alarms = [&] {
    return std::ranges::count(get_leader().get_alarms(), "shed_stopped", &Alarm::id);
  };
  execute_command(ManualShedCommand{.feeders = {FeederId{4}}});
  run_for(2s);
  EXPECT_EQ(count_alarms(), 0);
  run_for(8s);  // The mock breaker ignores the order.
  EXPECT_EQ(count_alarms(), 1);
  execute_command(ManualShedCommand{.feeders = {FeederId{4}}});
  run_for(1s);
  EXPECT_EQ(count_alarms(), 0);
}

TEST_F(Commands, OscillationWithinTheSteadyBandNeedsOnlyOneFieldCheck) {
  const auto run_swings = [&] {
    for (const double hz : {49.95, 50.05, 49.95, 50.05}) {
      frequency_hz = hz;
      run_for(1s);
    }
  };
  shed_feeder_and_wait(35s);
  feeders[4].is_read = feeders[8].is_read = false;
  run_for(3s);
  run_swings();
  ASSERT_EQ(request_restore(), "log_incomplete");
  execute_command(FieldCheckCommand{SubstationId{1}});
  execute_command(FieldCheckCommand{SubstationId{2}});
  run_swings();
  EXPECT_EQ(request_restore(), "");
}

TEST_F(Commands, RestoreNeedsTheCheapestBreakersReadAfterAFallDuringAnOscillation) {
  shed_feeder_and_wait(35s);
  for (const double hz : {49.95, 50.05, 49.95, 50.0}) {
    frequency_hz = hz;
    run_for(1s);
  }
  run_for(5s);
  feeders[4].is_read = feeders[8].is_read = false;
  run_for(3s);
  frequency_hz = 49.9;
  run_for(20s);
  EXPECT_EQ(request_restore(), "log_incomplete");
}

TEST_F(Commands, LossDuringAnOscillationVoidsAFieldCheck) {
  const auto run_swings = [&](double offset_hz) {
    for (const double hz : {49.95, 50.05, 49.95, 50.05}) {
      frequency_hz = hz + offset_hz;
      run_for(1s);
    }
  };
  shed_feeder_and_wait(35s);
  feeders[4].is_read = feeders[8].is_read = false;
  run_for(3s);
  run_swings(0);
  execute_command(FieldCheckCommand{SubstationId{1}});
  execute_command(FieldCheckCommand{SubstationId{2}});
  run_swings(-0.05);
  EXPECT_EQ(request_restore(), "log_incomplete");
}

TEST_F(Commands, RestoreNeedsTheCheapestBreakersReadAfterAFallThatPrecededARestart) {
  relays_steady_since = now.grid;
  shed_feeder_and_wait(35s);
  feeders[4].is_read = feeders[8].is_read = false;
  run_for(3s);
  execute_command(FieldCheckCommand{SubstationId{1}});
  execute_command(FieldCheckCommand{SubstationId{2}});
  frequency_hz = 49.9;
  run_for(5s);
  restart_all_nodes();
  run_until_table();
  run_for(5s);
  ASSERT_EQ(request_restore(), "log_incomplete");
  execute_command(FieldCheckCommand{SubstationId{1}});
  execute_command(FieldCheckCommand{SubstationId{2}});
  EXPECT_EQ(request_restore(), "");
}

TEST_F(Commands, RestoreWaitsThirtySecondsAfterAFallWhoseOpeningsAFieldCheckFound) {
  shed_feeder_and_wait(35s);
  feeders[4].is_read = feeders[8].is_read = false;
  run_for(3s);
  frequency_hz = 49.9;
  run_for(15s);
  execute_command(FieldCheckCommand{SubstationId{1}, {FeederId{4}}});
  execute_command(FieldCheckCommand{SubstationId{2}});
  EXPECT_EQ(request_restore(), "frequency_not_steady");
  run_for(16s);
  EXPECT_EQ(request_restore(), "");
}

TEST_F(Commands, SecondFallKeepsTheWaitForOpeningsThatAFieldCheckFound) {
  shed_feeder_and_wait(35s);
  feeders[6].is_read = false;  // Reachable feeders rank before it, so no fall voids its check.
  run_for(3s);
  frequency_hz = 49.9;
  run_for(6s);
  execute_command(FieldCheckCommand{SubstationId{1}, {FeederId{6}}});
  run_for(1s);
  frequency_hz = 49.82;
  run_for(21s);
  EXPECT_EQ(request_restore(), "frequency_not_steady");
  run_for(3s);
  EXPECT_EQ(request_restore(), "");
}

TEST_F(Commands, SmallerFallSoonAfterALargerOneVoidsAFieldCheck) {
  const auto run_fall = [&](double minimum_hz) {
    frequency_hz = minimum_hz;
    run_for(1s);
    frequency_hz = 50;
    run_for(4s);
  };
  shed_feeder_and_wait(35s);
  feeders[4].is_read = feeders[8].is_read = false;
  run_for(3s);
  run_fall(49.85);
  execute_command(FieldCheckCommand{SubstationId{1}});
  execute_command(FieldCheckCommand{SubstationId{2}});
  run_fall(49.95);
  EXPECT_EQ(request_restore(), "log_incomplete");
}

TEST_F(Commands, FieldCheckRemainsValidWhileFrequencySettlesAfterAShed) {
  // Measured on the small island, each second from 1 s after a trip until the third minimum.
  constexpr std::array offsets_hz{-0.146, 0.153, 0.353, 0.364, 0.306, 0.233, 0.145, 0.093,
                                  0.097,  0.140, 0.173, 0.175, 0.136, 0.078, 0.044, 0.060,
                                  0.092,  0.123, 0.129, 0.110, 0.070, 0.033, 0.021};
  constexpr std::size_t check_index = 18;
  feeders[4].is_read = feeders[8].is_read = false;
  shed_feeder_and_wait(3s);
  for (std::size_t index = 0; index + 1 < offsets_hz.size(); ++index) {
    if (index == check_index) {
      execute_command(FieldCheckCommand{SubstationId{1}});
      execute_command(FieldCheckCommand{SubstationId{2}});
    }
    for (int tenth = 0; tenth < 10; ++tenth) {
      frequency_hz = 50 + std::lerp(offsets_hz[index], offsets_hz[index + 1], tenth / 10.0);
      run_for(100ms);
    }
  }
  run_for(30s);
  EXPECT_EQ(request_restore(), "");
}

TEST_F(Commands, RestoreEndsAtAUnitTripThatOpensNothing) {
  deliver_records({open_breaker(0), open_breaker(1)});
  run_for(35s);
  feeders[0].obeys_close_orders = false;
  ASSERT_EQ(request_restore(), "");
  unit_output_mw[1] = 0;
  run_for(5s);
  EXPECT_EQ(get_leader().get_switching_state().restore().stop_reason(), "frequency_not_steady");
}

TEST_F(Commands, RestoreStepExplainsOnlyAFallOfItsOwnSize) {
  deliver_records({open_breaker(0), open_breaker(1)});
  run_for(35s);
  feeders[4].is_read = feeders[8].is_read = false;
  run_for(3s);
  ASSERT_TRUE(execute_command(RestoreCommand{.feeders = {FeederId{1}}}).outcome.is_accepted());
  run_for(2s);
  frequency_hz = 49.85;
  run_for(20s);
  EXPECT_EQ(request_restore(), "log_incomplete");
}

TEST_F(Commands, FieldCheckIsAuditedAndPermitsARestore) {
  feeders[7].is_read = false;
  shed_feeder_and_wait(35s);
  ASSERT_EQ(request_restore(), "log_incomplete");
  execute_command(FieldCheckCommand{SubstationId{1}, {FeederId{7}}, "crew 4"});
  EXPECT_EQ(get_leader().get_state().audit.back().description(),
            "Field check of S1, 1 open: crew 4");
  EXPECT_EQ(request_restore(), "");
}

TEST_F(Commands, CorrectedFieldCheckLeavesNoLogEntryAndNoAlarm) {
  feeders[7].is_read = false;
  run_for(2s);
  execute_command(FieldCheckCommand{SubstationId{1}, {FeederId{7}}});
  execute_command(FieldCheckCommand{SubstationId{1}});
  feeders[7].is_read = true;
  run_for(5s);
  const EventLog& log = get_leader().get_state().log;
  EXPECT_TRUE(log.get_entries().empty());
  EXPECT_EQ(std::ranges::count(get_leader().get_alarms(), "breaker_counter_reset", &Alarm::id), 0);
  const GridTime opening_time = now.grid;
  deliver_records({open_breaker(7)});
  run_for(1s);
  ASSERT_EQ(log.get_entries().size(), 1);
  EXPECT_GE(log.get_entries()[0].committed_time, opening_time);
}

TEST_F(Commands, LastKnownPositionIncludesAnOpeningThatOnlyTheLeaderRead) {
  run_for(20s);
  TestNode& follower = nodes[(get_leader_index() + 1) % nodes.size()];
  follower.hears_concentrators = false;
  run_for(1s);
  shed_feeder_and_wait(3s);
  feeders[0].is_read = feeders[0].is_reporting = false;
  feeders[0].breaker = {};  // As a restarted concentrator reports it.
  follower.hears_concentrators = true;
  run_for(3s);
  EXPECT_TRUE(get_leader().get_last_known_positions()[0].is_open);
  EXPECT_TRUE(follower.coordinator->get_last_known_positions()[0].is_open);
}

TEST_F(Commands, RestoreContinuesUnderTheNextLeaderOnly) {
  shed_feeder_and_wait(35s);
  feeders[0].obeys_close_orders = false;
  submit_command(get_leader_index(), {"restore", "operator", RestoreCommand{}});
  ASSERT_TRUE(run_until([&] { return !switch_orders.empty(); }));
  const std::size_t leader = get_leader_index();
  nodes[leader].store_link = StoreLink::loses_requests;
  run_for(lease_duration);
  switch_orders.clear();
  observe_message = [&](std::size_t sender, const wire::Message&) { EXPECT_NE(sender, leader); };
  ASSERT_TRUE(run_until([&] { return !switch_orders.empty(); }));
  EXPECT_TRUE(switch_orders[0].is_close());
  EXPECT_EQ(switch_orders[0].operation_count(), 1);
  feeders[0].obeys_close_orders = true;
  EXPECT_EQ(execute_command(RestoreCommand{}, "restore").status, CommandStatus::accepted);
  EXPECT_EQ(get_leader().get_state().audit.size(), 1);
}

TEST_F(Commands, StepsReachTheirBreakersOnASlowStore) {
  shed_feeder_and_wait(35s);
  store_latency = 900ms;
  run_for(10s);
  const auto submit_to_leader = [&](const OperatorCommand& command) {
    ASSERT_TRUE(run_until([&] { return find_leader_index().has_value(); }));
    submit_command(get_leader_index(), command);
  };
  submit_to_leader({"restore", "operator", RestoreCommand{}});
  EXPECT_TRUE(run_until([&] { return !feeders[0].breaker.is_open; }));
  run_for(10s);
  switch_orders.clear();
  submit_to_leader({"shed", "operator", ManualShedCommand{10}});
  ASSERT_TRUE(run_until([&] { return !switch_orders.empty(); }));
  EXPECT_EQ(grid.feeders.at(switch_orders[0].feeder()).continuity_price, 0);
  ASSERT_TRUE(run_until([&] { return find_leader_index().has_value(); }));
  EXPECT_THAT(get_leader().get_switching_state().manual_shed().failed_feeders(), ElementsAre());
}

TEST_F(Commands, RestoreThatClosesNothingIsRefusedAndAuditedOnce) {
  shed_feeder_and_wait(35s);
  feeders[0].obeys_close_orders = false;
  CommandResult result;
  for (int attempt = 0; attempt < 8 && result.status == CommandStatus::unknown; ++attempt) {
    result = execute_command(RestoreCommand{}, "restore");
  }
  EXPECT_EQ(result.outcome.reason(), "feeders_unavailable");
  EXPECT_THAT(result.outcome.feeders(), ElementsAre(0));
  feeders[0].obeys_close_orders = true;
  run_for(10s);
  EXPECT_TRUE(feeders[0].breaker.is_open);
  EXPECT_EQ(get_leader().get_state().audit.size(), 1);
}

TEST_F(Commands, ConfirmedLogStaysCompleteForALeaderThatNeverReadAnUnreachableSubstation) {
  shed_feeder_and_wait(11s);  // No round follows that late.
  feeders[7].is_read = false;
  run_for(30s);
  submit_command(get_leader_index(), {"restore", "operator", RestoreCommand{}});
  run_for(40ms);
  restart_all_nodes();
  ASSERT_TRUE(feeders[0].breaker.is_open);
  run_for(40s);
  EXPECT_EQ(get_leader().get_switching_state().restore().stop_reason(), "frequency_not_steady");
  EXPECT_EQ(request_restore(), "log_incomplete");  // The restart may have hidden an incident.
  relays_steady_since = now.grid - 80s;
  run_for(1s);
  EXPECT_EQ(request_restore(), "");
}

TEST_F(Commands, CannotReuseTheIdOfAnotherAccount) {
  const TagCommand tag{{FeederId{0}}};
  execute_command(tag, "1");
  results.clear();
  submit_command(get_leader_index(), {"1", "another", tag});
  run_for(1s);
  EXPECT_EQ(results.at(0).outcome.reason(), "request_id_reused");
}

TEST_F(Commands, DoNotStarveAManualShed) {
  store_latency = 40ms;
  submit_command(get_leader_index(), {"shed", "operator", ManualShedCommand{10}});
  for (int index = 0; index < 100; ++index) {
    submit_command(get_leader_index(), {"flood" + std::to_string(index), "operator", rotation});
    run_for(20ms);
  }
  EXPECT_FALSE(switch_orders.empty());
}

// The queue takes longer than `command_timeout`.
TEST_F(Commands, ShedOvertakesABacklogOfSettingsButNoProtection) {
  store_latency = 300ms;
  const auto submit_backlog = [&](const std::string& prefix) {
    for (int index = 0; index < 8; ++index) {
      submit_command(get_leader_index(), {prefix + std::to_string(index), "operator", rotation});
    }
  };
  const SettingsChange protection{.feeders = {FeederId{0}}, .is_protected = true};
  submit_backlog("first");
  submit_command(get_leader_index(), {"protect", "operator", protection});
  submit_backlog("second");
  submit_command(get_leader_index(), {"shed", "operator", ManualShedCommand{10}});
  run_for(3s);
  std::vector<std::string> request_ids;
  for (const stored::AuditEntry& entry : get_leader().get_state().audit) {
    request_ids.push_back(entry.request_id());
  }
  request_ids.resize(4);
  EXPECT_THAT(request_ids, ElementsAre("first0", "protect", "first1", "shed"));
  EXPECT_EQ(results.size(), 18);
}

TEST_F(Commands, ShedIsAnsweredWhileCommitsOutlastTheLease) {
  store_latency = lease_duration + 100ms;
  run_for(5s);
  for (std::size_t attempt = 0; attempt < 80; ++attempt) {
    submit_command(attempt % nodes.size(), {"shed", "operator", ManualShedCommand{10}});
    run_for(100ms);
  }
  EXPECT_GT(std::ranges::count(results, CommandStatus::accepted, &CommandResult::status), 0);
  EXPECT_EQ(nodes[0].coordinator->get_switching_state().manual_shed().requested_mw(), 10);
  EXPECT_FALSE(switch_orders.empty());
}

TEST_F(Commands, RefusalIsAuditedWithTheRequestedFeeders) {
  feeders[7].is_read = false;
  shed_feeder_and_wait(35s);
  ASSERT_EQ(execute_command(RestoreCommand{.feeders = {FeederId{0}}}).outcome.reason(),
            "log_incomplete");
  EXPECT_THAT(get_leader().get_state().audit.back().feeders(), ElementsAre(0));
}

}  // namespace
}  // namespace zomara
