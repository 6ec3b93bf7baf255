#include <gmock/gmock.h>

#include "api_cluster.hpp"

namespace zomara {
namespace {

using testing::HasSubstr;

struct Commissioning : testing::Test, ApiCluster {
  HttpResponse post_telemetry(const Json& body) {
    advance_time(200ms);
    HttpResponse response = wait_for_response(
        start_request({"POST", "/api/v1/telemetry", scada_token, body.dump()}, 1 - get_leader()));
    advance_time(1200ms);
    return response;
  }

  std::vector<std::string> list_lines() {
    const Json items = read_json("/lines").at("items");
    std::vector<std::string> names;
    for (const Json& item : items) {
      names.push_back(item.at("line"));
    }
    return names;
  }
};

TEST_F(Commissioning, ShadowedLoadCountsOnlyForShadowedRelays) {
  const Json rows = read_json("/table?state=armed").at("items");
  const Json selection = {rows[0]["feeder"], rows[1]["feeder"]};
  const auto get_position = [&](int index) {
    return table_rows
        .at(*find_by_name<std::uint32_t>(grid.feeders, rows[index].value("feeder", "")))
        .positions(0);
  };
  const float preceding_mw = get_position(1).preceding_mw();
  const double sheddable_mw = read_json("/status")["table"]["sheddable_mw"];
  ASSERT_EQ(send_command("/shadow", {{"feeders", selection}, {"is_shadowed", true}})["accepted"],
            true);
  advance_time(29s);
  EXPECT_EQ(read_json("/shadow")["entering_feeders"].size(), 2);
  EXPECT_FALSE(get_position(0).is_shadowed());
  advance_time(6s);
  EXPECT_EQ(read_json("/table?state=armed")["items"][0]["feeder"], rows[2]["feeder"]);
  EXPECT_NEAR(read_json("/status")["table"].value("sheddable_mw", 0.0),
              sheddable_mw - rows[1].value("cumulative_mw", 0.0), 1e-3);
  EXPECT_TRUE(get_position(1).is_shadowed());
  EXPECT_EQ(get_position(1).preceding_mw(), preceding_mw);
  EXPECT_EQ(get_position(2).preceding_mw(), 0);
}

TEST_F(Commissioning, AcceptedChangeOfModeIsPendingAtOnce) {
  int expected_count = 0;
  for (const char* feeder : {"F009", "F010"}) {
    send_command("/shadow", {{"feeders", {feeder}}, {"is_shadowed", true}});
    EXPECT_EQ(read_json("/shadow")["entering_feeder_count"], ++expected_count);
    advance_time(1s);
  }
}

TEST_F(Commissioning, DelayedLineMarkIsSupersededOnlyByAMarkOfTheSameLine) {
  const Json issued_s = read_json("/status")["time_s"];
  const auto send_delayed_mark = [&](const char* line) {
    return send_command("/lines",
                        {{"lines", {line}}, {"is_out_of_service", true}, {"issued_s", issued_s}});
  };
  advance_time(1s);
  send_command("/settings", {{"reserve_credit", 0.25}});
  send_command("/lines", {{"lines", {"L05"}}, {"is_out_of_service", false}});
  EXPECT_EQ(send_delayed_mark("L05")["reason"], "superseded");
  EXPECT_EQ(send_delayed_mark("L02")["accepted"], true);
}

TEST(ShadowModeView, ListsNoFeederAsShadowedWhileTablesAreWithheld) {
  MemoryStore store;
  store.apply_request({.puts = {{loss_mark_key, "restore"}}});
  ApiCluster cluster(load_grid(), store, {.start_in_shadow = true});
  EXPECT_EQ(cluster.read_json("/shadow")["feeder_count"], 0);
  EXPECT_EQ(cluster.read_json("/shadow")["entering_feeder_count"], 460);
  cluster.send_command("/alarms/store_rolled_back/acknowledgement", Json::object());
  cluster.advance_time(2s);
  EXPECT_EQ(cluster.read_json("/shadow")["feeder_count"], 460);
}

TEST_F(Commissioning, ShadowedFleetCoversNothingAndAcceptsSettings) {
  EXPECT_EQ(send_command("/shadow", {{"is_shadowed", true}})["reason"], "invalid_request");
  for (const bool is_shadowed : {true, false}) {
    send_command("/shadow", {{"is_whole_fleet", true}, {"is_shadowed", is_shadowed}});
    advance_time(35s);
    simulate_coverage();
    EXPECT_EQ(read_json("/coverage")["items"][0]["is_covered"], !is_shadowed);
    EXPECT_EQ(read_json("/status")["table"]["armed_count"] == 0, is_shadowed);
    EXPECT_EQ(
        send_command("/settings", {{"feeders", {"F009"}}, {"is_protected", true}})["accepted"],
        true);
    EXPECT_EQ(send_command("/shed", {{"mw", 5}})["accepted"], !is_shadowed);
  }
}

TEST_F(Commissioning, ShadowTripIsCommittedOnceAndApartFromTheLog) {
  const GridTime command_time = now.grid;
  for (int attempt = 0; attempt < 2; ++attempt) {
    report_shadow_trip(FeederId{2}, command_time);
    advance_time(2s);
    restart_last_coordinator();
    advance_time(5s);
  }
  EXPECT_EQ(read_json("/shadow/trips")["total_count"], 1);
  EXPECT_EQ(read_json("/log")["total_count"], 0);
}

TEST_F(Commissioning, TelemetryPostedToAFollowerReachesTheTable) {
  has_plant = false;
  output_mw[0] = 123;
  EXPECT_EQ(post_telemetry(make_telemetry()).status, 200);
  EXPECT_EQ(read_json("/coverage")["items"][0]["output_mw"], 123);
}

TEST_F(Commissioning, RefusesTelemetryThatMayHaveWaitedDuringAPause) {
  now = {now.monotonic + 5s, now.grid + 5s};
  EXPECT_EQ(post_telemetry(make_telemetry()).status, 429);
  advance_time(1s);
  EXPECT_EQ(post_telemetry(make_telemetry()).status, 200);
}

TEST_F(Commissioning, IgnoresALaggingSourceAfterATripButNotARestartedUnit) {
  has_plant = false;
  Json telemetry = make_telemetry();
  post_telemetry(telemetry);
  const std::size_t unit_count = read_json("/coverage")["items"].size();
  telemetry["units"][0] = {{"unit", "G01"}, {"is_online", false}, {"output_mw", 0}};
  for (int scan_index = 0; scan_index < 4; ++scan_index) {
    post_telemetry(telemetry);
    EXPECT_EQ(post_telemetry(make_telemetry()).status, 200);
    EXPECT_EQ(read_json("/coverage")["items"].size(), unit_count - 1);
  }
  telemetry["units"][0] = {{"unit", "G01"}, {"is_online", true}, {"output_mw", 10}};
  post_telemetry(telemetry);
  EXPECT_EQ(read_json("/coverage")["items"].size(), unit_count);
}

TEST_F(Commissioning, ReplacesAScanWithEveryUnitOfflineAtOnce) {
  has_plant = false;
  output_mw[0] = 123;
  Json telemetry = make_telemetry();
  for (Json& unit : telemetry["units"]) {
    unit["is_online"] = false;
    unit["output_mw"] = 0;
  }
  post_telemetry(telemetry);
  post_telemetry(make_telemetry());
  EXPECT_EQ(read_json("/coverage")["items"].at(0)["output_mw"], 123);
}

TEST_F(Commissioning, RefusesAScanThatCannotSupplyTheMeasuredLoad) {
  has_plant = false;
  const Json expected_coverage = read_json("/coverage").at("items").at(0);
  for (const bool is_online : {false, true}) {
    for (const int working_count : {0, 1}) {
      Json telemetry = make_telemetry();
      for (std::size_t index = working_count; index < telemetry["units"].size(); ++index) {
        telemetry["units"][index]["is_online"] = is_online;
        telemetry["units"][index]["output_mw"] = 0;
      }
      const HttpResponse response = post_telemetry(telemetry);
      EXPECT_EQ(response.status, 400);
      EXPECT_THAT(response.body, HasSubstr("load that the relays measure"));
      EXPECT_EQ(read_json("/coverage").at("items").at(0), expected_coverage);
      EXPECT_THAT(read_json("/incidents").at("items"), testing::IsEmpty());
    }
  }
}

TEST_F(Commissioning, AcceptsALargeLossOfGenerationOnceTheLoadHasGoneToo) {
  has_plant = false;
  for (BreakerState& breaker : breakers) {
    breaker = {.operation_count = 1, .is_open = true};
  }
  advance_time(1s);
  std::ranges::fill(output_mw, 0);
  EXPECT_EQ(post_telemetry(make_telemetry()).status, 200);
  EXPECT_THAT(read_json("/coverage").at("items"), testing::IsEmpty());
}

TEST_F(Commissioning, WaitsForTheStatusOfAUnitWhoseOutputHasVanished) {
  has_plant = false;
  const auto get_largest_unit = [&] { return read_json("/coverage")["items"].at(0)["unit"]; };
  Json telemetry = make_telemetry();
  telemetry["units"][0]["output_mw"] = 0;
  post_telemetry(telemetry);
  EXPECT_EQ(get_largest_unit(), "G01");
  post_telemetry(telemetry);
  post_telemetry(telemetry);
  EXPECT_EQ(get_largest_unit(), "G02");  // It has only been unloaded.
}

TEST_F(Commissioning, MergesMarkedAndOpenLines) {
  has_plant = false;
  Json telemetry = make_telemetry();
  telemetry["open_lines"] = {"L09", "l02"};
  post_telemetry(telemetry);
  send_command("/lines", {{"lines", {"L05", "L02"}}, {"is_out_of_service", true}});
  EXPECT_THAT(list_lines(), testing::ElementsAre("L02", "L05", "L09"));
  send_command("/lines", {{"lines", {"L05", "L09"}}, {"is_out_of_service", false}});
  EXPECT_THAT(list_lines(), testing::ElementsAre("L02", "L09"));
  post_telemetry(make_telemetry());
  EXPECT_THAT(list_lines(), testing::ElementsAre("L02"));
}

TEST_F(Commissioning, RefusesNegatedTelemetry) {
  has_plant = false;
  Json telemetry = make_telemetry();
  for (Json& unit : telemetry["units"]) {
    unit["output_mw"] = -unit["output_mw"].get<double>();
  }
  const std::string expected = "must be positive for generation";
  const HttpResponse response = post_telemetry(telemetry);
  EXPECT_EQ(response.status, 400);
  EXPECT_THAT(response.body, HasSubstr(expected));
}

TEST_F(Commissioning, RefusesBadTelemetryAsAWhole) {
  has_plant = false;
  for (const auto& [path, value, expected] :
       std::vector<std::tuple<std::string, Json, std::string>>{
           {"/units/1/unit", "G01", "2 entries for G01"},
           {"/units/1/unit", "G99", "unknown unit"},
           {"/units/1/output_mw", 110'000, "output_mw of G02 must be from"},
           {"/units/1/is_online", 1, "must have type boolean"},
           {"/units/1/mvar", 1, "unknown key"},
           {"/units/1", "G02", "must contain objects"},
           {"/open_lines/1", "L99", "names from lines.csv"},
           {"/measured_s", 5, "measured_s must be within"}}) {
    Json telemetry = make_telemetry();
    telemetry["open_lines"] = {"L01"};
    telemetry[Json::json_pointer(path)] = value;
    const HttpResponse response = post_telemetry(telemetry);
    EXPECT_EQ(response.status, 400);
    EXPECT_THAT(response.body, HasSubstr(expected));
  }
  EXPECT_THAT(list_lines(), testing::IsEmpty());
}

}  // namespace
}  // namespace zomara
