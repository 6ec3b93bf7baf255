#include "coordinator/iec104/station_fixture.hpp"

namespace zomara::iec104 {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::uint32_t command_status_address = 13;
constexpr std::uint32_t telemetry_status_address = 14;
constexpr std::uint32_t shed_address = 1001;
constexpr std::uint32_t abort_address = 1004;

class ControlTest : public StationFixture {
 protected:
  /// Selects and executes, and returns the causes of the replies to the execution.
  std::vector<int> operate_point(TestConnection& connection, const std::string& execution,
                                 Duration duration = 1s) {
    std::string selection = execution;
    selection.back() = static_cast<char>(selection.back() | 0x80);
    EXPECT_THAT(send_asdu(connection, selection), ElementsAre(confirmed));
    return send_asdu(connection, execution, duration);
  }

  std::uint64_t get_leader_count(const std::string& name) { return get_count(name, get_leader()); }

  void write_statuses(TestConnection& connection) {
    for (std::uint32_t unit = 0; unit < output_mw.size(); ++unit) {
      send_asdu(connection, make_single_command(20'001 + unit, output_mw[unit] > 0));
    }
  }

  void write_outputs(TestConnection& connection, std::uint32_t first_unit = 0) {
    for (std::uint32_t unit = first_unit; unit < output_mw.size(); ++unit) {
      EXPECT_THAT(
          send_asdu(connection, make_set_point(21'001 + unit, static_cast<float>(output_mw[unit]))),
          ElementsAre(confirmed, terminated));
    }
  }

  TestConnection& master = open_connection(get_leader());
};

TEST_F(ControlTest, ShedIsAuditedUnderTheMastersAccount) {
  EXPECT_THAT(operate_point(master, make_set_point(shed_address, 2.3F)),
              ElementsAre(confirmed, terminated));
  const Json entry = read_json("/audit")["items"].at(0);
  EXPECT_EQ(entry["operator"], "Ana");
  EXPECT_THAT(entry["request_id"], HasSubstr("-ems-"));
  EXPECT_EQ(read_json("/restore")["manual_shed"]["requested_mw"], 2.3);
  EXPECT_EQ(master.values[command_status_address].value, 200);
  EXPECT_THAT(operate_point(master, make_single_command(abort_address, true)),
              ElementsAre(confirmed, terminated));
  EXPECT_EQ(read_json("/restore")["manual_shed"]["status"], "aborted");
}

TEST_F(ControlTest, RestoreObeysTheInterlocks) {
  open_breakers(0, 3);
  run_for(1s);
  EXPECT_THAT(operate_point(master, make_double_command(4'000'002, 2), 4s), ElementsAre(refused));
  EXPECT_EQ(read_json("/audit")["items"].at(0)["reason"], "frequency_not_steady");
  EXPECT_EQ(master.values[command_status_address].value, 409);
  EXPECT_EQ(get_leader_count("commands_refused"), 1);
  run_for(40s);
  EXPECT_THAT(operate_point(master, make_double_command(4'000'002, 2), 4s),
              ElementsAre(confirmed, terminated));
  EXPECT_TRUE(breakers[0].is_open);
  EXPECT_FALSE(breakers[1].is_open);
  EXPECT_TRUE(breakers[2].is_open);
}

TEST_F(ControlTest, AcknowledgesAnAlarm) {
  run_for(15s);
  const float previous_count = master.values[12].value;
  EXPECT_THAT(operate_point(master, make_single_command(1403, true)),
              ElementsAre(confirmed, terminated));
  EXPECT_EQ(master.values[12].value, previous_count - 1);
}

TEST_F(ControlTest, ExecutionNeedsAMatchingRecentSelection) {
  const std::string selection = make_set_point(shed_address, 2, true);
  const std::string execution = make_set_point(shed_address, 2);
  EXPECT_THAT(send_asdu(master, execution), ElementsAre(refused));
  for (const std::string& other : {make_set_point(shed_address, 20), make_set_point(1002, 2)}) {
    send_asdu(master, selection);
    EXPECT_THAT(send_asdu(master, other), ElementsAre(refused));
    EXPECT_THAT(send_asdu(master, execution), ElementsAre(refused));
  }
  send_asdu(master, selection, Control::select_timeout + 20ms);
  EXPECT_THAT(send_asdu(master, execution), ElementsAre(refused));

  std::string deactivation = selection;
  deactivation[2] = 8;
  send_asdu(master, selection);
  EXPECT_THAT(send_asdu(master, deactivation), ElementsAre(9));
  EXPECT_THAT(send_asdu(master, execution), ElementsAre(refused));

  send_asdu(master, selection);
  TestConnection& next = open_connection(get_leader());
  EXPECT_THAT(send_asdu(next, execution), ElementsAre(refused));
  EXPECT_THAT(calls, IsEmpty());

  EXPECT_THAT(operate_point(next, execution), ElementsAre(confirmed, terminated));
  EXPECT_THAT(send_asdu(next, execution), ElementsAre(refused));
  EXPECT_EQ(calls.size(), 1);
}

TEST_F(ControlTest, InvalidRequestsGetTheirCauseAndCallNothing) {
  run_for(10s);
  const std::string abort = make_single_command(abort_address, true, true);
  std::string invalid_tag = make_present_time_tag();
  invalid_tag[2] = static_cast<char>(invalid_tag[2] | 0x80);
  std::string two_objects = abort + abort.substr(6);
  two_objects[1] = 2;
  const std::vector<std::pair<std::string, int>> cases = {
      {make_asdu(47, abort_address, make_bytes({0x81})), 44 | negative},
      {make_asdu(45, abort_address, make_bytes({0x81}), 3), 45 | negative},
      {make_asdu(45, abort_address, make_bytes({0x81}), 6, 2), 46 | negative},
      {make_asdu(45, abort_address, make_bytes({0x81}), 6, 0xFFFF), 46 | negative},
      {make_single_command(shed_address, true, true), 47 | negative},
      {make_single_command(101, true, true), 47 | negative},
      {make_double_command(4'000'461, 2, true), 47 | negative},
      {make_asdu(102, shed_address, "", 5), 47 | negative},
      {make_asdu(100, 1, make_bytes({20})), 47 | negative},
      {make_asdu(100, 0, make_bytes({21})), refused},
      {make_asdu(103, 0, make_present_time_tag()), refused},
      {make_asdu(45, abort_address, make_bytes({0x81}), 0x86), 0x80 | refused},
      {make_single_command(abort_address, false, true), refused},
      {make_double_command(4'000'001, 1, true), refused},
      {make_double_command(4'000'001, 3, true), refused},
      {make_set_point(shed_address, NAN, true), refused},
      {make_set_point(shed_address, INFINITY, true), refused},
      {make_set_point(1002, 0, true), refused},
      {make_set_point(21'001, NAN), refused},
      {add_time_tag(abort, make_present_time_tag(-11s)), refused},
      {add_time_tag(abort, make_present_time_tag(11s)), refused},
      {add_time_tag(abort, invalid_tag), refused},
      {add_time_tag(make_set_point(21'001, 1), make_present_time_tag(2s)), refused}};
  for (const auto& [asdu, cause] : cases) {
    EXPECT_THAT(send_asdu(master, asdu), ElementsAre(cause)) << testing::PrintToString(asdu);
  }
  EXPECT_THAT(send_asdu(master, two_objects), ElementsAre(44 | negative, 44 | negative));
  EXPECT_EQ(get_leader_count("requests_refused"), cases.size() + 1);
  EXPECT_THAT(log_lines, ElementsAre(HasSubstr("refused type 47")));
  EXPECT_THAT(send_asdu(master, add_time_tag(abort, make_present_time_tag(-9s))),
              ElementsAre(confirmed));
  EXPECT_THAT(calls, IsEmpty());
}

TEST_F(ControlTest, TruncatedCommandClosesTheConnection) {
  send_asdu(master, make_set_point(shed_address, 2, true));
  send_asdu(master, make_set_point(shed_address, 2).substr(0, 13));
  EXPECT_FALSE(master.is_open);
  EXPECT_EQ(get_leader_count("malformed_frames"), 1);
  EXPECT_THAT(log_lines, Contains(HasSubstr("type 50 must have 14 bytes, got 13")));
  EXPECT_THAT(calls, IsEmpty());
}

TEST_F(ControlTest, ExecutionThatWaitedDuringAPauseIsDropped) {
  send_asdu(master, make_set_point(shed_address, 2, true));
  advance_time(3s);
  send_asdu(master, make_set_point(shed_address, 2));
  EXPECT_FALSE(master.is_open);
  EXPECT_THAT(calls, IsEmpty());
}

TEST_F(ControlTest, MasterWithoutAccountsIsReadOnly) {
  TestConnection& historian = open_connection(get_leader(), read_only_master);
  for (const std::string& asdu : {make_set_point(shed_address, 2, true),
                                  make_set_point(shed_address, 2), make_set_point(21'001, 100)}) {
    EXPECT_THAT(send_asdu(historian, asdu), ElementsAre(refused));
  }
  EXPECT_THAT(calls, IsEmpty());
}

TEST_F(ControlTest, ApiChecksTheRoleOfTheAccount) {
  TestConnection& viewer = open_connection(get_leader(), wrong_role_master);
  EXPECT_THAT(operate_point(viewer, make_set_point(shed_address, 2)), ElementsAre(refused));
  EXPECT_EQ(viewer.values[command_status_address].value, 403);
  EXPECT_EQ(master.values[command_status_address].value, 0);
  EXPECT_EQ(read_json("/audit")["total_count"], 0);
}

TEST_F(ControlTest, UnknownOutcomeIsRepeatedUnderOneRequestId) {
  forced_response = {.status = 504};
  EXPECT_THAT(operate_point(master, make_set_point(shed_address, 2)), IsEmpty());
  forced_response = {.status = 429};
  run_for(1s);
  forced_response.reset();
  run_for(1s);
  EXPECT_EQ(master.list_objects(50).back().cause, terminated);
  EXPECT_GT(calls.size(), 2);
  EXPECT_EQ(read_json("/audit")["total_count"], 1);
}

TEST_F(ControlTest, CommandThatMayHaveExecutedIsNeverRefused) {
  forced_response = {.status = 504};
  EXPECT_THAT(operate_point(master, make_set_point(shed_address, 2), 9s), IsEmpty());
  EXPECT_EQ(master.values[command_status_address].value, 504);
  EXPECT_EQ(get_leader_count("commands_unresolved"), 1);
}

TEST_F(ControlTest, CommandWithoutALeaderIsRefused) {
  TestConnection& follower = open_connection(1 - get_leader());
  EXPECT_THAT(operate_point(follower, make_set_point(shed_address, 2), 9s), ElementsAre(refused));
  EXPECT_EQ(follower.values[command_status_address].value, 503);
  EXPECT_EQ(read_json("/audit")["total_count"], 0);
}

TEST_F(ControlTest, UnreadRepliesAreBounded) {
  master.acknowledges = false;
  const std::uint64_t received_count = master.received_count;
  while (master.is_open) {
    send_bytes(master, make_i_frame(master.sent_count++, received_count, make_asdu(102, 1, "", 5)));
    ASSERT_LT(master.sent_count, Control::max_reply_count + 100);
  }
  EXPECT_EQ(get_leader_count("connections_dropped"), 1);
}

TEST_F(ControlTest, TelemetryReachesTheTable) {
  has_plant = false;
  output_mw[0] -= 10;
  output_mw.back() = 0;
  write_statuses(master);
  send_asdu(master, make_single_command(100'002, true), 1s);
  calls.clear();
  for (int scan = 0; scan < 5; ++scan) {
    write_outputs(master);
    run_for(1s);
  }
  EXPECT_EQ(get_leader_count("scans_accepted"), 5);
  EXPECT_EQ(master.values[telemetry_status_address].value, 200);
  const UnitState units = read_unit_state(get_coordinator(0).get_state().tables.rows.back());
  EXPECT_NEAR(units.output_mw[0], output_mw[0], 0.01);
  EXPECT_FALSE(units.is_online(output_mw.size() - 1));
  EXPECT_EQ(read_json("/lines")["items"].at(0)["line"], grid.lines[1].name);

  // A new connection must write each status again, and an unwritten line keeps its state.
  TestConnection& next = open_connection(get_leader());
  write_outputs(next);
  run_for(1s);
  EXPECT_EQ(calls.size(), 5);
  write_statuses(next);
  run_for(1s);
  ASSERT_EQ(calls.size(), 6);
  EXPECT_EQ(Json::parse(calls.back().body)["open_lines"], Json({grid.lines[1].name}));
}

TEST_F(ControlTest, LineIsConfirmedOnlyOnceCommittedAndNeedsNoScan) {
  has_plant = false;
  TestConnection& follower = open_connection(1 - get_leader());
  EXPECT_THAT(send_asdu(follower, make_single_command(100'002, true)), IsEmpty());
  while (follower.list_objects(45).empty()) {
    run_for(Coordinator::timer_period);
  }
  EXPECT_THAT(get_coordinator(get_leader()).get_state().settings.open_lines(),
              ElementsAre(grid.lines[1].name));
  EXPECT_EQ(follower.list_objects(45).at(0).cause, confirmed);
  calls.clear();
  EXPECT_THAT(send_asdu(follower, make_single_command(100'002, true), 100ms),
              ElementsAre(confirmed, terminated));
  EXPECT_THAT(calls, IsEmpty());
}

TEST_F(ControlTest, LineIsRefusedIfTheStoreDoesNotCommitIt) {
  has_plant = is_store_available = false;
  EXPECT_THAT(send_asdu(master, make_single_command(100'002, true), 9s), ElementsAre(refused));
}

TEST_F(ControlTest, ReversedLineIsNotConfirmedByTheStateBeforeBothWrites) {
  has_plant = false;
  send_asdu(master, make_single_command(100'002, true), Coordinator::timer_period);
  send_asdu(master, make_single_command(100'002, false));
  while (master.list_objects(45).size() < 4) {
    run_for(Coordinator::timer_period);
  }
  close_connection(master);
  run_for(2s);
  EXPECT_THAT(read_json("/lines")["items"], IsEmpty());
}

TEST_F(ControlTest, RestartedCoordinatorPostsNoScanBeforeItKnowsTheOpenLines) {
  has_plant = false;
  ASSERT_EQ(get_leader(), 0);
  ASSERT_THAT(send_asdu(master, make_single_command(100'002, true), 1s),
              ElementsAre(confirmed, terminated));
  is_store_available = false;
  restart_last_server();
  run_for(1s);
  TestConnection& next = open_connection(1);
  write_statuses(next);
  for (int scan = 0; scan < 8; ++scan) {
    is_store_available = scan > 0;
    write_outputs(next);
    run_for(1s);
  }
  EXPECT_GT(get_count("scans_accepted", 1), 0);
  EXPECT_EQ(read_json("/lines")["items"].size(), 1);
}

TEST_F(ControlTest, CoordinatorThatMissedALinesPostDoesNotUndoIt) {
  has_plant = false;
  drops_telemetry = true;
  ASSERT_THAT(send_asdu(master, make_single_command(100'002, true), 1s),
              ElementsAre(confirmed, terminated));
  drops_telemetry = false;
  close_connection(master);
  TestConnection& next = open_connection(1 - get_leader());
  write_statuses(next);
  write_outputs(next);
  run_for(1s);
  EXPECT_EQ(get_count("scans_accepted", 1 - get_leader()), 1);
  EXPECT_EQ(read_json("/lines")["items"].size(), 1);
}

TEST_F(ControlTest, TelemetryThatExceedsTheLinkIsSlowedAndStarvesNoEvent) {
  constexpr Duration round_trip_time = 250ms;
  master.acknowledges = false;
  const auto exchange_frames = [&](Duration duration) {
    for (; duration > 0s; duration -= round_trip_time) {
      const std::uint64_t received_count = master.received_count;
      const std::uint64_t window_end = master.acknowledged_count + config.link.k;
      while (master.sent_count < window_end) {
        send_bytes(master,
                   make_i_frame(master.sent_count++, received_count, make_set_point(21'001, 100)));
      }
      send_bytes(master, make_s_frame(received_count));
      run_for(round_trip_time);
    }
  };
  exchange_frames(30s);
  open_breakers(0, 1);
  exchange_frames(1s);
  EXPECT_THAT(list_event_feeders(master), ElementsAre(0));
  EXPECT_GT(master.sent_count, 12 * 30) << "half of the link carries at least 12 writes a second";
  EXPECT_LE(2 * master.sent_count - master.list_objects(50).size(),
            Control::max_telemetry_backlog + 2 * config.link.k);
}

TEST_F(ControlTest, ScanDoesNotHoldOpenALineThatOnlyADeviceReported) {
  has_plant = false;
  write_statuses(master);
  send_asdu(master, make_single_command(100'002, true));
  const auto report_lines = [&](TestConnection& connection, std::vector<std::uint32_t> lines) {
    wire::Message message;
    message.mutable_goose_report()->mutable_open_lines()->Assign(lines.begin(), lines.end());
    for (int scan = 0; scan < 5; ++scan) {
      send_message(Role::devices, message);
      write_outputs(connection);
      run_for(1s);
    }
    return read_json("/lines")["items"];
  };
  EXPECT_EQ(report_lines(master, {0, 1}).size(), 2);
  TestConnection& next = open_connection(1 - get_leader());
  write_statuses(next);
  const Json lines = report_lines(next, {});
  ASSERT_EQ(lines.size(), 1);
  EXPECT_EQ(lines[0]["line"], grid.lines[1].name);
}

TEST_F(ControlTest, OutputIsUsedOnceAndKeepsItsAge) {
  write_statuses(master);
  write_outputs(master);
  run_for(1s);
  EXPECT_FALSE(Json::parse(calls.at(0).body).contains("measured_s"));
  const double first_write_s = to_seconds(now.grid.time_since_epoch());
  for (int scan = 0; scan < 5; ++scan) {
    write_outputs(master, 1);
    run_for(1s);
  }
  EXPECT_EQ(calls.size(), 1);
  send_asdu(master, add_time_tag(make_set_point(21'001, 170), make_present_time_tag(-5s)), 1s);
  EXPECT_EQ(Json::parse(calls.at(1).body)["measured_s"], first_write_s);
}

TEST_F(ControlTest, ImplausibleScanIsRefusedByTheApi) {
  output_mw[0] *= 1000;
  has_plant = false;
  write_statuses(master);
  write_outputs(master);
  run_for(1s);
  EXPECT_EQ(master.values[telemetry_status_address].value, 400);
  EXPECT_EQ(get_leader_count("scans_refused"), 1);
  EXPECT_THAT(log_lines, Contains(HasSubstr("output_mw of G01 must be from")));
}

}  // namespace
}  // namespace zomara::iec104
