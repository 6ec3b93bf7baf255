#include <gmock/gmock.h>

#include "api_cluster.hpp"
#include "common/input/files.hpp"

namespace zomara {
namespace {

using testing::HasSubstr;

struct Handlers : testing::Test, ApiCluster {};

TEST_F(Handlers, ViewSurvivesAStoreOutageButTheLogIsWithheld) {
  open_breaker(FeederId{1});
  is_store_available = false;
  advance_time(3s);
  EXPECT_EQ(read_json("/view")["open"], Json::array({"F002"}));
  EXPECT_EQ(read_json("/status")["is_log_complete"], false);
  EXPECT_EQ(read_json("/log")["reason"], "not_synchronized");
}

TEST_F(Handlers, StaleViewIsNeverServed) {
  is_fleet_connected = false;
  advance_time(1600ms);
  EXPECT_EQ(send_request(make_read("/view")).status, 503);
  const Json status = read_json("/status");
  EXPECT_TRUE(status.at("as_of_s").is_null());
  EXPECT_TRUE(status.at("frequency_hz").is_null());
}

TEST_F(Handlers, StatusSumsTheShedLoadAndCustomers) {
  simulate_incident();
  const Json fleet = read_json("/status")["fleet"];
  EXPECT_EQ(fleet["armed_count"], 460);
  EXPECT_NEAR(fleet["shed_mw"], 1.35 + 2.05 + 2.14, 1e-3);
  EXPECT_EQ(fleet["shed_customer_count"], 291 + 442 + 8);
  EXPECT_EQ(read_json("/buses")["items"][0]["fleet"]["open_count"], 3);
}

TEST_F(Handlers, UnknownBreakersKeepTheirLastKnownLoad) {
  simulate_incident();
  const Json before = read_json("/status")["fleet"];
  breakers.clear();
  advance_time(5s);
  const Json fleet = read_json("/status")["fleet"];
  for (const char* key : {"shed_mw", "shed_customer_count", "connected_mw"}) {
    EXPECT_EQ(fleet[key], before[key]) << key;
  }
  EXPECT_EQ(fleet["last_known_open_count"], 3);
  EXPECT_NEAR(fleet["last_known_s"], to_seconds(now.grid.time_since_epoch()) - 5, 0.2);
  EXPECT_EQ(read_json("/table?breaker=open")["items"][2]["last_known_breaker"], "open");

  restart_last_coordinator();
  advance_time(5s);
  const Json restarted =
      Json::parse(wait_for_response(start_request(make_read("/status"), 1)).body);
  EXPECT_EQ(restarted["fleet"]["last_known_shed_mw"], before["shed_mw"]);
}

TEST_F(Handlers, FeederThatAFieldCheckFoundOpenCountsAsShedUntilCorrected) {
  breakers.pop_back();
  advance_time(3s);
  send_command("/field-checks", {{"substation", "S40"}, {"open_feeders", {"F460"}}});
  EXPECT_NEAR(read_json("/status")["fleet"]["shed_mw"], grid.feeders.back().peak_mw, 1e-3);
  EXPECT_EQ(read_json("/status")["fleet"]["estimated_shed_count"], 1);
  advance_time(1s);
  send_command("/field-checks", {{"substation", "S40"}, {"open_feeders", Json::array()}});
  EXPECT_EQ(read_json("/status")["fleet"]["shed_mw"], 0);
}

TEST_F(Handlers, TableFiltersByBreakerRelayModeAndSubstation) {
  open_breaker(FeederId{1});
  breakers.pop_back();
  advance_time(2s);
  for (const auto& [query, feeder] : {std::pair<std::string, std::string>{"breaker=open", "F002"},
                                      {"breaker=unknown", "F460"},
                                      {"relay_mode=unreachable", "F460"}}) {
    const Json page = read_json("/table?" + query);
    EXPECT_EQ(page["total_count"], 1) << query;
    EXPECT_EQ(page["items"][0]["feeder"], feeder) << query;
  }
  EXPECT_EQ(read_json("/table?substation=S01")["total_count"], grid.substations[0].feeders.size());
  EXPECT_EQ(read_json("/table?substation=s01")["total_count"], grid.substations[0].feeders.size());
  EXPECT_EQ(read_json("/table?breaker=x")["message"],
            R"(breaker must be open, closed or unknown, got "x")");
}

TEST_F(Handlers, MarksAHeldLoadAndThatOfAnUnreachableRelay) {
  EXPECT_EQ(read_json("/status")["fleet"]["last_known_connected_mw"], 0);
  first_load_age = 2s;
  breakers.pop_back();
  advance_time(2s);
  EXPECT_NEAR(read_json("/status")["fleet"]["last_known_connected_mw"].get<double>(),
              grid.feeders.front().peak_mw + grid.feeders.back().peak_mw, 1e-3);
  for (const std::string feeder : {"F001", "F002", "F460"}) {
    EXPECT_EQ(read_json("/table?search=" + feeder)["items"][0]["is_estimated"], feeder != "F002");
  }
}

TEST_F(Handlers, ClearedAlarmLeavesTheActiveListAndLimitsItsFeeders) {
  simulate_incident();
  std::ranges::for_each(breakers, [](BreakerState& breaker) { breaker.is_open = false; });
  advance_time(1s);
  const Json alarms = read_json("/alarms?feeder_limit=1");
  EXPECT_THAT(alarms["items"].dump(), testing::Not(HasSubstr("load_shed")));
  EXPECT_EQ(alarms["cleared"].at(0)["feeders"], Json::array({"F001"}));
  EXPECT_EQ(alarms["cleared"].at(0)["feeder_count"], 3);
}

TEST_F(Handlers, AuditFindsOneRequest) {
  const std::string id = send_command("/abort")["request_id"];
  send_command("/abort");
  EXPECT_EQ(read_json("/audit?order=newest&request_id=" + id)["items"][0]["request_id"], id);
  EXPECT_EQ(read_json("/audit?request_id=other")["total_count"], 0);
}

TEST_F(Handlers, CsvHasAByteOrderMarkOnRequest) {
  EXPECT_THAT(send_request(make_read("/log.csv")).body, testing::StartsWith("feeder,"));
  EXPECT_THAT(send_request(make_read("/log.csv?bom=true")).body,
              testing::StartsWith("\uFEFFfeeder,"));
}

TEST_F(Handlers, TableIsPagedAndSearchKeepsRanksAndSums) {
  const Json page = read_json("/table?offset=458&limit=5");
  EXPECT_EQ(page["total_count"], 460);
  EXPECT_EQ(page["items"].size(), 2U);
  const Json row = read_json("/table?offset=99&limit=1")["items"][0];
  EXPECT_EQ(row["rank"], 100);
  EXPECT_EQ(read_json("/table?search=" + to_lower_case(row.value("feeder", "")))["items"],
            Json::array({row}));
  EXPECT_EQ(read_json("/table?search=%5301")["total_count"], grid.substations[0].feeders.size());
  EXPECT_EQ(read_json("/table?state=silent")["total_count"], 0);
}

TEST_F(Handlers, LogNamesTheFieldsThatWereLost) {
  open_breaker(FeederId{0}, wire::CAUSE_OPERATOR);
  open_breaker(FeederId{1}, wire::CAUSE_UNKNOWN);
  advance_time(500ms);
  const Json log = read_json("/log?order=newest");
  EXPECT_EQ(log["is_complete"], true);
  EXPECT_EQ(log["items"][0]["lost_fields"],
            Json({"opened_s", "cause", "table_version", "estimate_mw", "load_mw"}));
  EXPECT_EQ(log["items"][1]["lost_fields"], Json::array());
}

TEST_F(Handlers, BackupTripForACrashedRelayHasTheTabledLoad) {
  wire::LogRecord& record = open_breaker(FeederId{0});
  record.set_reporter(1);
  record.clear_load_mw();
  open_breaker(FeederId{1});
  advance_time(500ms);
  const Json items = read_json("/log")["items"];
  EXPECT_EQ(items[0]["estimated_load_mw"], 1.35);
  EXPECT_EQ(items[0]["lost_fields"], Json({"load_mw"}));
  EXPECT_TRUE(items[1]["estimated_load_mw"].is_null());
  EXPECT_THAT(send_request(make_read("/log.csv")).body, HasSubstr(",1.35\r\n"));
}

TEST_F(Handlers, CsvKeepsNamesAsText) {
  grid.feeders[0].name = "=1+1";
  grid.feeders[0].tariff = "a,\"b\"";
  grid.substations[0].name = " @x";
  open_breaker(FeederId{0});
  advance_time(500ms);
  const std::string csv = send_request(make_read("/log.csv")).body;
  EXPECT_THAT(csv, HasSubstr(R"("'=1+1","' @x","a,""b""",291,1,2027-01-15T08:00:04.000Z,)"));
  EXPECT_THAT(csv, HasSubstr(",adaptive,1,18,1.35,"));
}

TEST_F(Handlers, PreviewPredictsTheRankAndChangesNothing) {
  const Json change = {{"feeders", {"F003"}}, {"continuity_price", 500}};
  const Json preview = Json::parse(
      send_request({"POST", "/api/v1/settings/preview", viewer_token, change.dump()}).body);
  EXPECT_EQ(read_json("/settings")["total_count"], 0);
  ASSERT_EQ(send_command("/settings", change)["accepted"], true);
  advance_time(2s);
  EXPECT_TRUE(read_json("/settings")["activation_s"].is_number());
  const auto get_rank = [&] { return read_json("/table?search=F003")["items"][0]["rank"]; };
  EXPECT_EQ(get_rank(), preview["rank_changes"][0]["current_rank"]);
  advance_time(33s);
  EXPECT_EQ(get_rank(), preview["rank_changes"][0]["rank"]);
}

TEST_F(Handlers, ProtectionIsActiveOnlyOnceItsRelayHasATableWithIt) {
  const auto get_state_after = [&](Duration duration) {
    advance_time(duration);
    return read_json("/table?search=F003")["items"][0]["block_state"];
  };
  const auto set_protection = [&](bool is_protected) {
    send_command("/settings", {{"feeders", {"F003"}}, {"is_protected", is_protected}});
  };
  set_protection(true);
  EXPECT_EQ(get_state_after(29s), "pending");
  EXPECT_EQ(get_state_after(6s), "unconfirmed");
  max_relay_version = 1'000;
  EXPECT_EQ(get_state_after(1s), "active");
  set_protection(false);
  EXPECT_EQ(get_state_after(10s), "ending");
  set_protection(true);
  EXPECT_EQ(get_state_after(5s), "pending");
}

TEST_F(Handlers, ExtendedBlockIsActiveOnlyOnceItsRelayHasATableWithTheNewEnd) {
  const auto get_state_after = [&](Duration duration) {
    advance_time(duration);
    return read_json("/table?search=F003")["items"][0]["block_state"];
  };
  max_relay_version = 1'000;
  send_command("/settings", {{"feeders", {"F003"}}, {"inhibit_duration_s", 300}});
  ASSERT_EQ(get_state_after(37s), "active");
  max_relay_version = read_json("/table")["version"];
  send_command("/settings", {{"feeders", {"F003"}}, {"is_protected", true}});
  EXPECT_EQ(get_state_after(3s), "unconfirmed");
  max_relay_version = 1'000;
  EXPECT_EQ(get_state_after(1s), "active");
}

TEST_F(Handlers, ManualShedSkipsAFeederUntilItsProtectionHasEnded) {
  const auto get_first_feeder = [&] {
    return read_json("/shed/preview?mw=5")["items"][0]["feeder"];
  };
  const Json feeder = get_first_feeder();
  send_command("/settings", {{"feeders", Json::array({feeder})}, {"is_protected", true}});
  advance_time(37s);
  send_command("/settings", {{"feeders", Json::array({feeder})}, {"is_protected", false}});
  advance_time(20s);
  EXPECT_NE(get_first_feeder(), feeder);
  advance_time(17s);
  EXPECT_EQ(get_first_feeder(), feeder);
}

TEST_F(Handlers, PriceOverrideIsShownWithTheActivePriceAndCanBeRemoved) {
  send_command("/settings", {{"feeders", {"F003"}}, {"continuity_price", 500}});
  const double file_price = grid.feeders[2].continuity_price;
  EXPECT_EQ(read_json("/settings")["items"][0]["active_price"], file_price);
  advance_time(35s);
  EXPECT_EQ(read_json("/settings")["items"][0]["active_price"], 500);
  send_command("/settings", {{"feeders", {"F003"}}, {"should_reset_price", true}});
  advance_time(35s);
  EXPECT_EQ(read_json("/settings")["total_count"], 0);
  EXPECT_EQ(read_json("/table?search=F003")["items"][0]["continuity_price"], file_price);
}

TEST_F(Handlers, ShedPreviewGivesTariffsCustomersAndLostCoverage) {
  const Json small = read_json("/shed/preview?mw=20");
  EXPECT_NEAR(small["shed_mw"], 20, 1.5);
  ASSERT_EQ(small["tariffs"].size(), 1);
  EXPECT_EQ(small["tariffs"][0]["tariff"], "interruptible");
  EXPECT_EQ(small["uncovered_units"], Json::array());
  const Json large = read_json("/shed/preview?mw=700");
  EXPECT_GT(large["customer_count"], 80'000);
  EXPECT_EQ(large["uncovered_units"].at(0), "G01");
  EXPECT_EQ(read_json("/shed/preview?mw=900")["reason"], "insufficient_load");
  for (const std::string query : {"", "?mw=0", "?mw=-1", "?mw=2,5", "?mw=nan"}) {
    EXPECT_EQ(send_request(make_read("/shed/preview" + query)).status, 400) << query;
  }
  EXPECT_EQ(read_json("/status")["is_shedding"], false);
}

TEST_F(Handlers, ShedIsRefusedIfItWouldOpenFeedersOutsideItsPreview) {
  Json feeders = Json::array();
  for (const Json preview = read_json("/shed/preview?mw=20"); const Json& row : preview["items"]) {
    feeders.push_back(row["feeder"]);
  }
  const auto start_shed = [&](const Json& previewed_feeders) {
    send_command("/shed", {{"mw", 20}, {"previewed_feeders", previewed_feeders}});
    return read_json("/shed/preview?mw=1")["includes_running_shed"].get<bool>();
  };
  Json changed_feeders(feeders.begin(), feeders.end() - 2);
  EXPECT_FALSE(start_shed(changed_feeders));
  changed_feeders = feeders;
  changed_feeders.back() = read_json("/shed/preview?mw=100")["items"].back()["feeder"];
  EXPECT_FALSE(start_shed(changed_feeders));
  EXPECT_EQ(read_json("/audit")["items"].back()["reason"], "preview_changed");
  EXPECT_TRUE(start_shed(Json(feeders.begin(), feeders.end() - 1)));
}

TEST_F(Handlers, FeederThatAFieldCheckFoundClosedIsNotListedAsOpen) {
  open_breaker(FeederId{459});
  advance_time(2s);
  breakers.pop_back();
  advance_time(5s);
  EXPECT_EQ(read_json("/restore")["total_count"], 1);
  send_command("/field-checks", {{"substation", "S40"}, {"open_feeders", Json::array()}});
  advance_time(1s);
  EXPECT_EQ(read_json("/restore")["total_count"], 0);
}

TEST_F(Handlers, IncidentListsOnlyItsOwnOpenings) {
  simulate_incident();
  open_breaker(FeederId{7}, wire::CAUSE_EXTERNAL);
  advance_time(40s);
  open_breaker(FeederId{8});
  advance_time(1s);
  const Json detail = read_json("/incidents/1");
  EXPECT_EQ(detail.at("openings").size(), 3U);
  EXPECT_EQ(detail["incident"]["losses"][0]["unit"], "G14");
  EXPECT_NEAR(detail["incident"]["nadir_hz"], 49.6, 1e-3);
  const std::string report = send_request(make_read("/incidents/1/report")).body;
  EXPECT_THAT(report, testing::AllOf(HasSubstr("<svg"), HasSubstr("G14"), HasSubstr("F003")));
  EXPECT_THAT(send_request(make_read("/incidents/1/comtrade")).body, HasSubstr("file type: CFG"));
}

TEST_F(Handlers, IncidentReportJudgesTheRecoveryTime) {
  for (const Duration recovery_time : {9s, 11s}) {
    frequency_hz = 49.7F;
    advance_time(recovery_time);
    frequency_hz = 50;
    advance_time(16s);
  }
  EXPECT_THAT(send_request(make_read("/incidents/1/report")).body,
              HasSubstr("<td>1 frequency</td><td>held</td>"));
  EXPECT_THAT(send_request(make_read("/incidents/2/report")).body,
              HasSubstr("<td>1 frequency</td><td>BROKEN</td>"));
}

TEST_F(Handlers, CumulativeLoadOmitsAFeederThatBeganToExport) {
  const std::string name = read_json("/table")["items"][0]["feeder"];
  grid.feeders[*find_by_name<std::size_t>(grid.feeders, name)].peak_mw = -1;
  advance_time(2s);
  const Json row = read_json("/table")["items"][0];
  ASSERT_EQ(row["state"], "silent");
  EXPECT_EQ(row["cumulative_mw"], 0);
}

TEST_F(Handlers, AlertRulesUseOnlyMetricsThatAreServed) {
  const std::string metrics = send_request({"GET", "/metrics", viewer_token}).body;
  EXPECT_THAT(metrics, HasSubstr("zomara_relays{state=\"armed\"} 460\n"));
  const std::string rules = read_file(ZOMARA_SOURCE_DIRECTORY "/monitoring/alerts.yml");
  ASSERT_THAT(rules, HasSubstr("zomara_"));
  for (std::size_t begin = 0; (begin = rules.find("zomara_", begin + 1)) != std::string::npos;) {
    const std::size_t end = rules.find_first_of(" {)\n", begin);
    EXPECT_THAT(metrics, HasSubstr("# TYPE " + rules.substr(begin, end - begin) + ' '));
  }
}

}  // namespace
}  // namespace zomara
