#include "coordinator/node/armed_cluster.hpp"

namespace zomara {
namespace {

struct DelayedCommand : ArmedCluster {
  DelayedCommand() {
    deliver_records({open_breaker(0)});
    run_for(35s);
    issue_time = now.grid;
    run_for(1s);
  }

  /// Executes a command that was issued at `issue_time`, and returns the reason of its refusal.
  std::string deliver_command(decltype(OperatorCommand::action) action) {
    results.clear();
    submit_command(get_leader_index(), {"delayed-" + std::to_string(++command_count), "operator",
                                        std::move(action), issue_time});
    run_until([&] { return !results.empty(); });
    return results.at(0).outcome.reason();
  }

  GridTime issue_time;
  int command_count = 0;
};

TEST_F(DelayedCommand, DoesNotStartAfterItsAbort) {
  execute_command(AbortCommand{});
  restart_all_nodes();
  run_until_table();
  EXPECT_EQ(deliver_command(RestoreCommand{}), "superseded");
  EXPECT_EQ(deliver_command(ManualShedCommand{10}), "superseded");
  EXPECT_TRUE(switch_orders.empty());
  EXPECT_EQ(get_leader().get_state().audit.size(), 3);
}

TEST_F(DelayedCommand, RestoreDoesNotStopALaterManualShed) {
  execute_command(ManualShedCommand{10});
  EXPECT_EQ(deliver_command(RestoreCommand{}), "superseded");
  EXPECT_EQ(deliver_command(ManualShedCommand{10}), "");
  EXPECT_EQ(get_leader().get_switching_state().manual_shed().requested_mw(), 20);
}

TEST_F(DelayedCommand, ManualShedDoesNotStopALaterRestoreThatHasNoAnswerYet) {
  feeders[0].obeys_close_orders = false;
  ASSERT_EQ(execute_command(RestoreCommand{}).status, CommandStatus::unknown);
  EXPECT_EQ(deliver_command(ManualShedCommand{10}), "");
  run_for(2s);
  feeders[0].obeys_close_orders = true;
  run_for(20s);
  EXPECT_FALSE(feeders[0].breaker.is_open);
  EXPECT_EQ(get_leader().get_switching_state().manual_shed().stop_reason(), "restore");
  EXPECT_TRUE(std::ranges::all_of(switch_orders, &wire::SwitchOrder::is_close));
}

TEST_F(DelayedCommand, ManualShedRunsOnceALaterRestoreIsRefused) {
  feeders[0].obeys_close_orders = false;
  ASSERT_EQ(execute_command(RestoreCommand{}).status, CommandStatus::unknown);
  EXPECT_EQ(deliver_command(ManualShedCommand{10}), "");
  EXPECT_TRUE(run_until([&] { return !switch_orders.back().is_close(); }, 20s));
}

TEST_F(DelayedCommand, NamedShedTakesNoFeederFromARotatingOutageBeforeALaterRestore) {
  ASSERT_EQ(
      execute_command(OutagePlanCommand{.mw = 9.9, .end = Duration(1h), .slot_duration = 30min})
          .status,
      CommandStatus::accepted);
  ASSERT_TRUE(run_until([&] { return !switch_orders.empty(); }));
  const FeederId held_feeder{switch_orders.back().feeder()};
  wire::LogRecord record = open_breaker(to_index(held_feeder));
  record.set_cause(wire::CAUSE_OPERATOR);
  deliver_records({record});
  run_for(35s);
  issue_time = now.grid;
  run_for(1s);
  feeders[0].obeys_close_orders = false;
  ASSERT_EQ(execute_command(RestoreCommand{}).status, CommandStatus::unknown);
  EXPECT_EQ(deliver_command(ManualShedCommand{.feeders = {held_feeder}}), "superseded");
  EXPECT_EQ(get_leader().get_switching_state().rotating_outage().outage_plan().held_openings_size(),
            1);
}

TEST_F(DelayedCommand, AbortDoesNotStopALaterManualShed) {
  execute_command(ManualShedCommand{10});
  EXPECT_EQ(deliver_command(AbortCommand{}), "superseded");
  EXPECT_NE(get_leader().get_switching_state().manual_shed().status(), wire::PROGRAM_ABORTED);
}

TEST_F(DelayedCommand, AbortStopsAnEarlierManualShedWhateverBecomesOfALaterRestore) {
  for (const bool is_restore_accepted : {false, true}) {
    feeders[0].obeys_close_orders = false;
    ASSERT_EQ(execute_command(ManualShedCommand{40}).status, CommandStatus::accepted);
    issue_time = now.grid;
    run_for(200ms);
    submit_command(get_leader_index(), {is_restore_accepted ? "accepted" : "refused", "operator",
                                        RestoreCommand{.feeders = {FeederId{0}}}});
    run_for(500ms);
    ASSERT_EQ(get_leader().get_state().pending_requests.entries_size(), 1);
    EXPECT_EQ(deliver_command(AbortCommand{}), "");
    feeders[0].obeys_close_orders = is_restore_accepted;
    run_for(20s);
    EXPECT_EQ(get_leader().get_switching_state().manual_shed().status(), wire::PROGRAM_ABORTED);
    EXPECT_EQ(get_leader().get_state().audit.back().is_accepted(), is_restore_accepted);
    EXPECT_EQ(feeders[0].breaker.is_open, !is_restore_accepted);
  }
}

TEST_F(DelayedCommand, AcknowledgementDoesNotCoverALaterRaising) {
  EXPECT_EQ(deliver_command(AlarmAcknowledgement{"load_shed"}), "");
  deliver_records({open_breaker(1)});
  run_for(2s);
  EXPECT_EQ(deliver_command(AlarmAcknowledgement{"load_shed"}), "superseded");
  EXPECT_EQ(execute_command(AlarmAcknowledgement{"load_shed"}).status, CommandStatus::accepted);
}

TEST_F(DelayedCommand, IsNotSupersededByARefusedCommand) {
  ASSERT_EQ(execute_command(ManualShedCommand{1000}).status, CommandStatus::refused);
  EXPECT_EQ(deliver_command(RestoreCommand{}), "");
}

TEST_F(DelayedCommand, DoesNotRemoveALaterTag) {
  execute_command(TagCommand{{FeederId{0}}, true});
  EXPECT_EQ(deliver_command(TagCommand{{FeederId{0}, FeederId{1}}, false}), "superseded");
  EXPECT_EQ(deliver_command(TagCommand{{FeederId{1}}, false}), "");
  EXPECT_EQ(deliver_command(TagCommand{{FeederId{0}}, true, "second crew"}), "");
  EXPECT_EQ(get_leader().get_switching_state().tags_size(), 2);
}

TEST_F(DelayedCommand, DoesNotOverwriteALaterPrice) {
  execute_command(SettingsChange{{FeederId{2}}, 7});
  EXPECT_EQ(deliver_command(SettingsChange{{FeederId{2}}, 5}), "superseded");
  EXPECT_EQ(deliver_command(SettingsChange{{FeederId{3}}, 5}), "");
  EXPECT_EQ(get_leader().get_state().settings.feeders(0).continuity_price(), 7);
}

TEST_F(DelayedCommand, DoesNotOverwriteASystemSettingThatChangedWithAPrice) {
  execute_command(
      SettingsChange{.feeders = {FeederId{2}}, .continuity_price = 7, .reserve_credit = 0.25});
  EXPECT_EQ(deliver_command(SettingsChange{.reserve_credit = 1}), "superseded");
}

TEST_F(DelayedCommand, DoesNotActIfItsAuditEntryMayHaveBeenArchived) {
  ASSERT_EQ(deliver_command(ManualShedCommand{10}), "");
  run_for(65s);
  ASSERT_EQ(execute_command(TrimCommand{issue_time + 3s}).status, CommandStatus::accepted);
  command_count = 0;  // Repeats the request id.
  EXPECT_EQ(deliver_command(ManualShedCommand{10}), "superseded");
  EXPECT_THAT(get_leader().get_state().audit.back().message(),
              testing::HasSubstr("An earlier attempt may have taken effect"));
  EXPECT_EQ(execute_command(ManualShedCommand{10}).status, CommandStatus::accepted);
}

TEST_F(DelayedCommand, WithoutAnIssueTimeUndoesNothingThatFollowedAFailover) {
  const std::size_t paused_index = get_leader_index();
  nodes[paused_index].is_paused = true;
  ASSERT_TRUE(
      run_until([&] { return find_leader_index().value_or(paused_index) != paused_index; }));
  run_for(1s);
  ASSERT_EQ(execute_command(ManualShedCommand{10}).status, CommandStatus::accepted);
  EXPECT_EQ(execute_command(RestoreCommand{}).outcome.reason(), "superseded");
  EXPECT_EQ(execute_command(AbortCommand{}).status, CommandStatus::accepted);
  run_for(10s);
  EXPECT_EQ(execute_command(RestoreCommand{}).status, CommandStatus::accepted);
}

TEST_F(DelayedCommand, RequestIdOfANamesakeIsNotRepeated) {
  for (const std::string subject : {"1001", "2002"}) {
    results.clear();
    submit_command(get_leader_index(), {.request_id = "id",
                                        .operator_name = "ana",
                                        .action = AbortCommand{},
                                        .operator_subject = subject});
    run_until([&] { return !results.empty(); });
  }
  EXPECT_EQ(results.at(0).outcome.reason(), "request_id_reused");
}

TEST_F(DelayedCommand, ApprovalDoesNotUndoALaterChange) {
  execute_command(SettingsChange{{FeederId{2}}, 7});
  submit_command(get_leader_index(), {.request_id = "proposal",
                                      .operator_name = "eli",
                                      .action = SettingsChange{{FeederId{2}}, 5},
                                      .needs_approval = true});
  run_for(1s);
  issue_time = now.grid;
  run_for(1s);
  execute_command(SettingsChange{{FeederId{2}}, 7});
  const ApprovalCommand approval{get_leader().get_state().settings.proposals(0).id(), true};
  EXPECT_EQ(deliver_command(approval), "superseded");
  EXPECT_EQ(execute_command(approval).status, CommandStatus::accepted);
}

TEST_F(DelayedCommand, AcknowledgementDoesNotCoverTheFeedersOfACancelledOutage) {
  ASSERT_EQ(
      execute_command(OutagePlanCommand{.mw = 9.9, .end = Duration(1h), .slot_duration = 30min})
          .status,
      CommandStatus::accepted);
  ASSERT_TRUE(run_until([&] { return !switch_orders.empty(); }));
  wire::LogRecord record = open_breaker(switch_orders.back().feeder());
  record.set_cause(wire::CAUSE_OPERATOR);
  deliver_records({record});
  run_for(2s);
  issue_time = now.grid;
  run_for(1s);
  execute_command(OutageActionCommand{OutageAction::cancel});
  run_for(2s);
  EXPECT_EQ(deliver_command(AlarmAcknowledgement{"load_shed"}), "superseded");
}

using KnownIssueDelayedCommand = DelayedCommand;

TEST_F(KnownIssueDelayedCommand, LateRetryWithoutAnIssueTimeEndsALaterShed) {
  const OperatorCommand restore{"restore", "operator", RestoreCommand{}};
  set_store_links(StoreLink::loses_requests);
  ASSERT_EQ(execute_command(restore.action, restore.request_id).status, CommandStatus::unknown);
  set_store_links(StoreLink::connected);
  run_for(20s);
  ASSERT_EQ(execute_command(ManualShedCommand{.feeders = {FeederId{0}, FeederId{4}}}).status,
            CommandStatus::accepted);
  execute_command(restore.action, restore.request_id);
  run_for(5s);
  EXPECT_FALSE(feeders[0].breaker.is_open);
}

}  // namespace
}  // namespace zomara
