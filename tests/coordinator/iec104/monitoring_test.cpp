#include <fmt/format.h>

#include "common/core/random.hpp"
#include "common/input/files.hpp"
#include "coordinator/iec104/station_fixture.hpp"
#include "coordinator/node/alarm_monitor.hpp"
#include "support/temporary_directory.hpp"

namespace zomara::iec104 {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

using MonitoringTest = StationFixture;

TEST_F(MonitoringTest, InterrogationGivesEveryPointOnceAndAgreesWithTheApi) {
  frequency_hz = 49.95F;
  open_breakers(0, 2);
  run_for(2s);
  simulate_coverage();
  run_for(200ms);
  TestConnection& master = open_connection(1);
  EXPECT_EQ(master.objects.front().type, 70);
  EXPECT_EQ(master.values.size(), points.get_monitored_count());
  master.objects.clear();
  master.values.clear();
  EXPECT_THAT(send_asdu(master, make_asdu(100, 0, make_bytes({20}), 6, 0xFFFF)),
              ElementsAre(confirmed, terminated));
  EXPECT_EQ(master.objects.size(), points.get_monitored_count() + 2);
  EXPECT_EQ(master.values.size(), points.get_monitored_count());
  EXPECT_EQ(master.objects.back().type, 100);

  const Json status = read_json("/status");
  EXPECT_FLOAT_EQ(master.values[1].value, 49.95F);
  EXPECT_NEAR(master.values[2].value, status["table"]["sheddable_mw"].get<double>(), 0.01);
  EXPECT_NEAR(master.values[4].value, status["fleet"]["shed_mw"].get<double>(), 0.001);
  EXPECT_EQ(master.values[6].value, 2);
  EXPECT_EQ(master.values[11].value, status["alarm_count"].get<float>());
  EXPECT_EQ(master.values[201].value, 1);  // load_shed
  EXPECT_EQ(master.values[402].value, 0);
  EXPECT_EQ(master.values[403].value, 1);
  const Json coverage = read_json("/coverage")["items"][0];
  ASSERT_EQ(coverage["unit"], "G01");
  EXPECT_EQ(master.values[11'001].value, coverage["is_covered"].get<bool>());
  EXPECT_NEAR(master.values[12'001].value, coverage["shed_mw"].get<double>(), 0.001);
  EXPECT_EQ(master.values[1'000'002].value, 1);
  EXPECT_EQ(master.values[1'000'003].value, 2);
  EXPECT_EQ(master.values[2'000'002].value, 0);
  EXPECT_EQ(master.values[3'000'002].value, 0);
  EXPECT_FLOAT_EQ(master.values[3'000'003].value, grid.feeders[2].peak_mw);
  for (const std::uint32_t address : {1, 2, 4, 201, 11'001, 1'000'002, 3'000'003}) {
    EXPECT_EQ(master.values[address].quality, 0) << address;
    EXPECT_EQ(master.values[address].cause, 20) << address;
  }
}

TEST_F(MonitoringTest, SendsAMeasurementOnlyBeyondItsDeadband) {
  TestConnection& master = open_connection(0);
  frequency_hz = 50.003F;
  run_for(1s);
  EXPECT_EQ(master.values[1].value, 50);
  frequency_hz = 50.006F;
  run_for(400ms);
  EXPECT_FLOAT_EQ(master.values[1].value, 50.006F);
  EXPECT_EQ(master.values[1].cause, 3);
}

TEST_F(MonitoringTest, MarksValuesThatAreNoLongerMeasured) {
  TestConnection& master = open_connection(0);
  isolated_substation = grid.feeders[0].substation;
  run_for(2s);
  EXPECT_EQ(master.values[1'000'001].quality, 0x40);
  EXPECT_EQ(master.values[3'000'001].quality, 0x40);
  EXPECT_EQ(master.values[1'000'460].quality, 0);
  is_fleet_connected = false;
  run_for(2s);
  EXPECT_EQ(master.values[1].quality, 0x80);
  EXPECT_EQ(master.values[102].value, 0);
}

TEST_F(MonitoringTest, EachOperationIsOneEventWithItsOwnTime) {
  TestConnection& master = open_connection(1);
  master.objects.clear();
  const std::string opening_tag = make_present_time_tag();
  open_breaker(FeederId{4});
  open_breaker(FeederId{5}, wire::CAUSE_UNKNOWN);
  run_for(3s);
  const std::string closing_tag = make_present_time_tag();
  close_breaker(FeederId{4});
  run_for(3s);
  const std::vector<ReceivedObject> events = master.list_objects(31);
  ASSERT_THAT(list_event_feeders(master), ElementsAre(4, 5, 4));
  EXPECT_EQ(events[0].value, 1);
  EXPECT_EQ(events[0].time_tag, opening_tag);
  EXPECT_NE(events[1].time_tag[2] & 0x80, 0) << "The time was lost, so the tag is invalid.";
  EXPECT_EQ(events[2].value, 2);
  EXPECT_EQ(events[2].time_tag, closing_tag);
  EXPECT_THAT(master.list_objects(3), IsEmpty());
}

TEST_F(MonitoringTest, PositionsFollowReadingsWhileTheStoreIsDown) {
  TestConnection& master = open_connection(1);
  is_store_available = false;
  open_breakers(7, 1);
  run_for(1600ms);
  EXPECT_EQ(master.values[1'000'008].value, 1);
  EXPECT_THAT(list_event_feeders(master), IsEmpty());
  run_for(2s);
  EXPECT_EQ(master.values[2].quality, 0x40);
  is_store_available = true;
  run_for(5s);
  EXPECT_THAT(list_event_feeders(master), ElementsAre(7));
}

TEST_F(MonitoringTest, PresentStateFollowsAnEventThatWasLoggedLate) {
  TestConnection& master = open_connection(0);
  open_breaker(FeederId{4}).set_opened_ns(to_nanoseconds(now.grid - 3s));
  breakers[4].is_open = false;
  run_for(2s);
  EXPECT_THAT(list_event_feeders(master), ElementsAre(4));
  EXPECT_EQ(master.values[1'000'005].value, 2);
}

TEST_F(MonitoringTest, ReconnectionResendsExactlyTheUnacknowledgedEvents) {
  TestConnection& first = open_connection(0);
  open_breakers(0, 2);
  run_for(400ms);
  first.acknowledges = false;
  open_breakers(2, 2);
  run_for(400ms);
  close_connection(first);
  open_breakers(4, 1);
  run_for(30s);
  EXPECT_THAT(list_event_feeders(first), ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(list_event_feeders(open_connection(0)), ElementsAre(2, 3, 4));
}

TEST_F(MonitoringTest, AnotherCoordinatorContinuesAtTheCommittedCursor) {
  for (const std::uint32_t coordinator : {0, 1}) {
    const std::uint32_t first_feeder = 10 * coordinator;
    TestConnection& first = open_connection(coordinator);
    open_breakers(first_feeder, 2);
    run_for(3s);
    first.acknowledges = false;
    open_breakers(first_feeder + 2, 1);
    run_for(5s);
    close_connection(first);
    TestConnection& second = open_connection(1 - coordinator);
    EXPECT_THAT(list_event_feeders(second), ElementsAre(first_feeder + 2));
    EXPECT_EQ(second.list_objects(31).at(0).time_tag, first.list_objects(31).back().time_tag);
    run_for(3s);
    close_connection(second);
  }
}

TEST_F(MonitoringTest, RestartedCoordinatorReplaysEventsAndAlarmsFromTheStore) {
  TestConnection& first = open_connection(0);
  open_breakers(0, 1);
  run_for(20s);
  close_connection(first);
  close_breaker(FeederId{0});
  run_for(5s);
  open_breakers(1, 1);
  run_for(5s);
  close_breaker(FeederId{1});
  run_for(90s);
  restart_last_server();
  run_for(2s);
  const TestConnection& second = open_connection(1);
  EXPECT_THAT(list_event_feeders(second), ElementsAre(0, 1, 1));
  const auto list_load_shed_states = [](const TestConnection& connection) {
    std::vector<float> states;
    for (const ReceivedObject& event : connection.list_objects(30)) {
      if (event.address == 201) {
        states.push_back(event.value);
      }
    }
    return states;
  };
  EXPECT_THAT(list_load_shed_states(first), ElementsAre(1));
  EXPECT_THAT(list_load_shed_states(second), ElementsAre(0, 1, 0));
  const TestConnection& other = open_connection(1, read_only_master);
  EXPECT_THAT(list_event_feeders(other), ElementsAre(0, 0, 1, 1));
  EXPECT_THAT(list_load_shed_states(other), ElementsAre(1, 0, 1, 0));
}

TEST_F(MonitoringTest, MasterThatStartsBeforeTheStoreIsLoadedGetsNoAcknowledgedEvent) {
  TestConnection& first = open_connection(0);
  open_breakers(0, 3);
  run_for(70s);
  close_connection(first);
  open_breakers(3, 1);
  run_for(2s);
  is_store_available = false;
  restart_last_server();
  run_for(1s);
  const TestConnection& second = open_connection(1);
  ASSERT_TRUE(second.is_open);
  is_store_available = true;
  run_for(5s);
  EXPECT_THAT(list_event_feeders(second), ElementsAre(3));
}

TEST_F(MonitoringTest, NoEventIsLostInRandomFailovers) {
  Random random(1);
  std::set<std::pair<std::uint32_t, float>> acknowledged_events;
  std::uint32_t feeder_count = 0;
  for (int round = 0; round < 40; ++round) {
    TestConnection& master = open_connection(random.draw_index(2));
    const auto switch_breakers = [&] {
      if (feeder_count > 0) {
        close_breaker(FeederId{feeder_count - 1});
      }
      open_breakers(feeder_count++, 1);
      run_for(Coordinator::timer_period * (5 + random.draw_index(60)));
    };
    switch_breakers();
    for (const ReceivedObject& event : master.list_objects(31)) {
      acknowledged_events.emplace(event.address, event.value);
    }
    master.acknowledges = false;
    is_store_available = random.draw_index(3) != 0;
    switch_breakers();
    run_for(std::chrono::seconds(is_store_available ? 0 : random.draw_index(4)));
    is_store_available = true;
    close_connection(master);
    if (random.draw_index(4) == 0 && get_leader() == 0) {
      restart_last_server();
      run_for(1s);
    }
  }
  run_for(5s);
  for (const ReceivedObject& event : open_connection(1).list_objects(31)) {
    acknowledged_events.emplace(event.address, event.value);
  }
  EXPECT_EQ(acknowledged_events.size(), 2 * feeder_count - 1);
}

TEST_F(MonitoringTest, ArchiveOfTheLogNeitherRepeatsNorHidesEvents) {
  TestConnection& master = open_connection(1);
  open_connection(1, read_only_master);
  open_connection(1, wrong_role_master);
  open_breakers(0, 3);
  run_for(1s);
  close_breaker(FeederId{0});
  close_breaker(FeederId{1});
  run_for(70s);
  const std::uint64_t id = start_request(
      make_command("/trim", {{"before_s", to_seconds(now.grid.time_since_epoch()) - 61}}),
      get_leader());
  open_breakers(3, 3);
  run_for(3s);
  ASSERT_EQ(wait_for_response(id).status, 200);
  ASSERT_EQ(read_json("/log")["total_count"], 4);
  EXPECT_THAT(list_event_feeders(master), ElementsAre(0, 1, 2, 0, 1, 3, 4, 5));
}

class AlarmSpreadTest : public StationFixture {
 protected:
  /// Opens `count` breakers 2 s apart, each of which raises the alarm `load_shed` again.
  void spread_alarm_and_restart(std::uint32_t count) {
    const TestConnection& live = open_connection(0, read_only_master);
    for (std::uint32_t feeder = 0; feeder < count; ++feeder) {
      open_breakers(feeder, 1);
      run_for(2s);
    }
    restart_last_server();
    run_for(2s);
    live_tags = list_time_tags(live);
    replayed_tags = list_time_tags(open_connection(1));
  }

  static std::vector<std::string> list_time_tags(const TestConnection& connection) {
    std::vector<std::string> tags;
    for (const ReceivedObject& event : connection.list_objects(30)) {
      if (event.address == 201) {
        tags.push_back(event.time_tag);
      }
    }
    return tags;
  }

  std::vector<std::string> live_tags;
  std::vector<std::string> replayed_tags;
};

TEST_F(AlarmSpreadTest, RestartedCoordinatorReplaysTheFirstRaising) {
  spread_alarm_and_restart(2);
  EXPECT_EQ(live_tags.size(), 2);
  EXPECT_EQ(replayed_tags, live_tags);
}

TEST_F(AlarmSpreadTest, RestartedCoordinatorReplaysEachOfQuickRaisings) {
  spread_alarm_and_restart(3);
  EXPECT_EQ(live_tags.size(), 3);
  EXPECT_EQ(replayed_tags, live_tags);
}

TEST_F(AlarmSpreadTest, ArchiveKeepsUnacknowledgedEventsForARestartedCoordinator) {
  run_for(2s);
  open_breakers(0, 2);
  run_for(1s);
  close_breaker(FeederId{0});
  run_for(70s);
  EXPECT_EQ(
      send_command("/trim", {{"before_s", to_seconds(now.grid.time_since_epoch()) - 61}})["reason"],
      "events_undelivered");
  restart_last_server();
  run_for(2s);
  EXPECT_EQ(std::ranges::count(list_event_feeders(open_connection(1)), 0), 2);
}

TEST_F(AlarmSpreadTest, ReplayFollowsTheTimeOfAnAlarmsWrite) {
  const auto count_replayed_events = [&](Duration raised_age, Duration written_age) {
    AlarmMonitor monitor;
    monitor.set_conditions(now.grid - raised_age,
                           {{.id = "load_shed", .raised_time = now.grid - raised_age}}, true, {},
                           true);
    WriteBatch batch;
    monitor.prepare_write(now.grid - written_age, {}, batch);
    CommittedState state = get_coordinator(0).get_state();
    state.alarm_history.clear();
    state.alarms.ParseFromString(batch.at(0).bytes);
    return EventSource(points).take_events(state, now.grid, now.grid - 1s).size();
  };
  EXPECT_EQ(count_replayed_events(62s, 0s), 1);
  EXPECT_EQ(count_replayed_events(10s, 9s), 0);
  EXPECT_EQ(count_replayed_events(-1h, -1h), 0);
}

TEST_F(MonitoringTest, StartOnAStandbyConnectionTakesOverTheEvents) {
  TestConnection& first = open_connection(0);
  TestConnection& standby = open_connection(0, control_master, false);
  first.acknowledges = false;
  open_breakers(0, 2);
  run_for(1s);
  EXPECT_THAT(standby.objects, IsEmpty());
  send_bytes(standby, startdt);
  EXPECT_FALSE(first.is_open);
  EXPECT_THAT(list_event_feeders(standby), ElementsAre(0, 1));
  send_bytes(standby, stopdt);
  open_breakers(2, 1);
  run_for(1s);
  EXPECT_TRUE(standby.received_bytes.ends_with(stopdt_confirmation));
  send_bytes(standby, startdt);
  EXPECT_THAT(list_event_feeders(standby), ElementsAre(0, 1, 2));
}

TEST_F(MonitoringTest, DeadMasterIsClosedAndDelaysNoOther) {
  TestConnection& dead = open_connection(0, read_only_master);
  TestConnection& live = open_connection(0);
  dead.acknowledges = false;
  open_breakers(0, 460);
  run_for(400ms);
  EXPECT_EQ(list_event_feeders(live).size(), 460);
  run_for(15s);
  EXPECT_FALSE(dead.is_open);
  EXPECT_EQ(get_count("timeouts"), 1);
  EXPECT_EQ(list_event_feeders(open_connection(0, read_only_master)).size(), 460);
}

TEST_F(MonitoringTest, FullEventQueueDropsTheOldestAndCountsThem) {
  Snapshot snapshot = take_snapshot(0);
  snapshot.events.assign(
      ProcessImage::max_event_count + 3,
      {.point_index = static_cast<std::uint32_t>(points.get_index(Signal::alarm)),
       .by_write_time = now.grid});
  apply_snapshot(0, snapshot);
  EXPECT_GE(get_count("events_dropped"), 3);
  EXPECT_THAT(log_lines, Contains(HasSubstr("is over 500000 behind")));
}

TEST_F(MonitoringTest, AdmitsOnlyListedPeersAndBoundsTheirConnections) {
  EXPECT_EQ(get_station(0).admit_peer(now.monotonic, "192.0.2.2"), read_only_master);
  EXPECT_EQ(get_station(0).admit_peer(now.monotonic, "192.0.2.20"), std::nullopt);
  EXPECT_EQ(get_count("connections_refused"), 1);
  const TestConnection& started = open_connection(0);
  const TestConnection& oldest_standby = open_connection(0, control_master, false);
  for (std::size_t count = 2; count <= Station::max_connection_count; ++count) {
    EXPECT_TRUE(oldest_standby.is_open);
    open_connection(0, control_master, false);
  }
  EXPECT_FALSE(oldest_standby.is_open);
  EXPECT_TRUE(started.is_open);
}

TEST_F(MonitoringTest, CutOffCoordinatorClosesItsConnections) {
  const TestConnection& master = open_connection(0);
  is_store_available = false;
  is_fleet_connected = false;
  run_for(3s);
  EXPECT_FALSE(master.is_open);
  EXPECT_EQ(get_station(0).admit_peer(now.monotonic, "192.0.2.1"), std::nullopt);
}

TEST_F(MonitoringTest, TsharkDecodesEveryKindOfFrame) {
  if (std::system("command -v tshark >/dev/null") != 0) {
    GTEST_SKIP() << "tshark is not installed";
  }
  TestConnection& master = open_connection(get_leader());
  frequency_hz = 49.875F;
  open_breakers(6, 1);
  run_for(40s);
  const std::string tag = make_present_time_tag();
  for (const std::string& asdu :
       {make_interrogation(), make_asdu(102, 1, "", 5), make_asdu(103, 0, tag),
        make_asdu(107, 0, make_bytes({1, 2}) + tag), make_set_point(1001, 2.5, true),
        make_set_point(1001, 2.5), make_single_command(1004, true, true),
        make_asdu(45, 1004, make_bytes({0x81}), 8), make_double_command(4'000'007, 2, true),
        add_time_tag(make_single_command(1004, true, true), tag),
        add_time_tag(make_double_command(4'000'007, 2, true), tag),
        add_time_tag(make_set_point(21'001, 170), tag), make_asdu(101, 0, make_bytes({5})),
        make_asdu(100, 0, make_bytes({20}), 3), make_asdu(100, 0, make_bytes({20}), 6, 9),
        make_single_command(999, true)}) {
    send_asdu(master, asdu, 100ms);
  }
  // With a full window, the station acknowledges in an S frame.
  master.acknowledges = false;
  const std::uint64_t received_count = master.received_count;
  for (int count = 0; count < 20; ++count) {
    send_bytes(master, make_i_frame(master.sent_count++, received_count, make_asdu(102, 1, "", 5)));
  }
  send_bytes(master, testfr + stopdt + make_s_frame(master.received_count));

  std::string dump;
  for (std::string_view bytes = master.received_bytes; !bytes.empty();) {
    const std::string_view frame = bytes.substr(0, 2 + read_integer(bytes, 1, 1));
    dump += fmt::format("000000 {:02x}\n",
                        fmt::join(std::vector<std::uint8_t>(frame.begin(), frame.end()), " "));
    bytes.remove_prefix(frame.size());
  }
  const TemporaryDirectory directory;
  write_file(directory / "dump.txt", dump);
  const std::string command = fmt::format(
      "cd '{}' && text2pcap -q -T 2404,50000 dump.txt frames.pcap && "
      "TZ=UTC tshark -n -r frames.pcap -O iec60870_104,iec60870_asdu >decoded.txt",
      directory.get_path().string());
  ASSERT_EQ(std::system(command.c_str()), 0);
  const std::string text = read_file(directory / "decoded.txt");
  for (const char* expected : {"STARTDT con",
                               "STOPDT con",
                               "TESTFR act",
                               "TESTFR con",
                               "Type: S",
                               "M_EI_NA_1",
                               "M_SP_NA_1",
                               "M_DP_NA_1",
                               "M_ME_NC_1",
                               "M_SP_TB_1",
                               "M_DP_TB_1",
                               "C_SC_NA_1",
                               "C_DC_NA_1",
                               "C_SE_NC_1",
                               "C_SC_TA_1",
                               "C_DC_TA_1",
                               "C_SE_TC_1",
                               "C_IC_NA_1",
                               "C_CS_NA_1",
                               "C_TS_TA_1",
                               "CauseTx: Back (2)",
                               "CauseTx: Spont (3)",
                               "CauseTx: Init (4)",
                               "CauseTx: Req (5)",
                               "CauseTx: ActCon (7)",
                               "CauseTx: DeactCon (9)",
                               "CauseTx: ActTerm (10)",
                               "CauseTx: Inrogen (20)",
                               "UkTypeId",
                               "UkCauseTx",
                               "UkComAdrASDU",
                               "UkIOA",
                               "Negative: True",
                               "Value: 49.875",
                               "IOA: 1000007",
                               "DPI: OFF",
                               "CP56Time: Jan 15, 2027 08:00:06.000"}) {
    EXPECT_NE(text.find(expected), std::string::npos) << expected;
  }
  for (const char* unexpected : {"Malformed", "ERR", "Expert Info"}) {
    EXPECT_EQ(text.find(unexpected), std::string::npos) << unexpected;
  }
}

}  // namespace
}  // namespace zomara::iec104
