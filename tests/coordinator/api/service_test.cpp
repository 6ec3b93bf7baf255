#include <gmock/gmock.h>

#include "api_cluster.hpp"
#include "common/core/random.hpp"
#include "coordinator/api/system_summary.hpp"
#include "coordinator/state/stream.hpp"

namespace zomara {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Pair;

struct Service : testing::Test, ApiCluster {};

TEST_F(Service, EveryRouteButTheDocumentNeedsATokenAndCommandsNeedTheOperators) {
  for (const Route& route : make_api_routes()) {
    SCOPED_TRACE(route.path);
    for (const char* token : {"", "operator-toke", "operator-token2", "OPERATOR-TOKEN"}) {
      EXPECT_EQ(send_request({route.method, route.path, token}).status,
                route.path == "/api/v1/openapi.json" ? 200 : 401);
    }
    if (route.parse_command) {
      EXPECT_EQ(send_request({route.method, route.path, viewer_token}).status, 403);
    }
  }
}

TEST_F(Service, ScadaAccountCanUseOnlyItsOwnRoutes) {
  for (const Route& route : make_api_routes()) {
    if (route.access == Access::viewer || route.access == Access::operator_role) {
      EXPECT_EQ(send_request({route.method, route.path, scada_token}).status, 403) << route.path;
    }
  }
}

TEST_F(Service, EmptyConfiguredTokenAdmitsNobody) {
  Coordinator coordinator({.grid = &grid});
  CoordinatorOutput coordinator_output;
  ApiOutput output;
  ApiService(coordinator, {.accounts = {make_account("Ana", Access::viewer, "")}})
      .handle_request(now, 1, {"GET", "/api/v1/status"}, coordinator_output, output);
  EXPECT_EQ(output.at(0).response.status, 401);
}

TEST_F(Service, AllowsAConsoleFromAnotherCoordinator) {
  const HttpResponse response = send_request({"OPTIONS", "/api/v1/restore"});
  EXPECT_EQ(response.status, 204);
  EXPECT_THAT(response.headers, Contains(Pair("Access-Control-Allow-Origin", "*")));
  EXPECT_THAT(response.headers,
              Contains(Pair("Access-Control-Allow-Headers", HasSubstr("Authorization"))));
}

TEST_F(Service, RefusesBadTargets) {
  EXPECT_EQ(send_request({"DELETE", "/api/v1/log", operator_token}).status, 405);
  for (const char* path : {"", "/view/more", "/tables/999999/ranking", "/incidents/1"}) {
    EXPECT_EQ(send_request(make_read(path)).status, 404) << path;
  }
  for (const char* path :
       {"/log?limit=1001", "/log?limit=-1", "/log?offset=1x", "/log?offset=99999999999999999999",
        "/log?limt=1", "/log?limit=1&limit=2", "/log?order=up", "/table?search=%f",
        "/table?state=x", "/frequency?since_s=nan", "/frequency?since_s=1e300",
        "/feeders/%ff/history"}) {
    EXPECT_EQ(send_request(make_read(path)).status, 400) << path;
  }
}

TEST_F(Service, BadRestoreBodyIsNeverReadAsRestoreEverything) {
  for (const auto& [body, message] : std::vector<std::pair<std::string, std::string>>{
           {"", "not valid JSON"},
           {"[]", "must be a JSON object"},
           {"{}", "needs the key request_id"},
           {std::string(1'000'000, '['), "nested too deeply"},
           {R"({"request_id":""})", "must not be empty"},
           {R"({"request_id":"a","MW":5})", "unknown key \"MW\""},
           {R"({"request_id":"a","mw":null})", "mw must have type number, got null"},
           {R"({"request_id":"a","mw":"5"})", "mw must have type number"},
           {R"({"request_id":"a","mw":0})", "mw must be positive"},
           {R"({"request_id":"a","mw":1e999})", "overflow"},
           {R"({"request_id":"a","mw":1,"mw":99})", "repeated"},
           {R"({"request_id":"a","feeders":[]})", "at least one feeder"},
           {R"({"request_id":"a","feeders":[1]})", "feeder names"},
           {R"({"request_id":"a","feeders":["F001","F999"]})", "unknown feeder \"F999\""},
           {R"({"request_id":"a","operator":"a\nb"})", "control characters"},
           {R"({"request_id":")" + std::string(129, 'a') + R"("})", "the limit is 128"}}) {
    const HttpResponse response = send_request({"POST", "/api/v1/restore", operator_token, body});
    EXPECT_EQ(response.status, 400);
    EXPECT_THAT(Json::parse(response.body).value("message", ""), HasSubstr(message));
  }
  EXPECT_EQ(read_json("/audit")["total_count"], 0);
}

TEST_F(Service, MutatedRequestsGetJsonAndNoInternalError) {
  Random random(1);
  const HttpRequest preview{"POST", "/api/v1/settings/preview", viewer_token,
                            R"({"feeders":["F001","F002"],"inhibit_duration_s":12.5e10})"};
  for (int index = 0; index < 3000; ++index) {
    HttpRequest request =
        index % 2 == 0 ? preview : make_read("/table?search=S%30&offset=10&limit=2");
    std::string& text = request.body.empty() ? request.target : request.body;
    text[random.draw_index(text.size())] = static_cast<char>(random());
    const HttpResponse response = send_request(request);
    ASSERT_THAT(response.status, testing::AnyOf(200, 400, 404)) << text;
    ASSERT_TRUE(Json::accept(response.body)) << text;
    advance_time(index % 10 == 0 ? 20ms : 0ms);
  }
}

TEST_F(Service, FollowerServesReadsAndNamesTheLeaderForACommand) {
  const std::uint32_t follower = 1 - get_leader();
  EXPECT_EQ(wait_for_response(start_request(make_read("/table"), follower)).status, 200);
  const HttpResponse response =
      wait_for_response(start_request(make_command("/shed", {{"mw", 5}}), follower));
  EXPECT_EQ(response.status, 503);
  EXPECT_EQ(Json::parse(response.body)["leader"], get_leader());
  EXPECT_EQ(read_json("/status")["is_shedding"], false);
}

TEST_F(Service, RepeatedRequestIdTakesEffectOnce) {
  const HttpRequest shed = make_command("/shed", {{"mw", 5}, {"operator", "Someone else"}});
  EXPECT_EQ(send_request(shed).status, 200);
  EXPECT_EQ(send_request(shed).status, 200);
  EXPECT_EQ(read_json("/restore")["manual_shed"]["requested_mw"], 5);

  const HttpRequest restore = make_command("/restore");
  const std::uint64_t first = start_request(restore, get_leader());
  EXPECT_EQ(send_request(restore).status, 409);
  EXPECT_EQ(wait_for_response(first).status, 409);
  const Json audit = read_json("/audit");
  EXPECT_EQ(audit["total_count"], 2);
  EXPECT_EQ(audit["items"][0]["operator"], "Ana");
}

TEST_F(Service, RestoreIsRefusedUntilTheInterlocksHold) {
  simulate_incident();
  advance_time(29s);
  EXPECT_EQ(send_command("/restore")["reason"], "frequency_not_steady");
  EXPECT_EQ(read_json("/restore")["interlocks"][0]["is_satisfied"], false);
  advance_time(2s);
  EXPECT_EQ(send_command("/restore")["accepted"], true);
  EXPECT_EQ(send_command("/abort")["accepted"], true);
  EXPECT_EQ(read_json("/restore")["restore"]["status"], "aborted");
}

TEST_F(Service, RestoreIsRefusedForAnOpeningWhoseReportIsStillInTransit) {
  simulate_incident();
  advance_time(31s + 20ms);
  open_breaker(FeederId{5});
  EXPECT_EQ(send_command("/restore")["reason"], "frequency_not_steady");
}

TEST_F(Service, RestoreIsAnsweredWhenReadingsStop) {
  simulate_incident();
  advance_time(31s + 20ms);
  is_fleet_connected = false;
  EXPECT_EQ(send_command("/restore")["reason"], "outcome_unknown");
  EXPECT_EQ(std::ranges::count(breakers, true, &BreakerState::is_open), 3);
}

TEST_F(Service, ViewWaitsForAReclosedBreakerThatIsTrippingAgain) {
  open_breaker(FeederId{0});
  advance_time(1s);
  breakers[0].is_open = false;
  advance_time(1s);
  signal_reopening();
  const std::uint64_t view = start_request(make_read("/view"), 0);
  advance_time(80ms);
  open_breaker(FeederId{0});
  EXPECT_EQ(Json::parse(wait_for_response(view).body)["open"].size(), 1);

  breakers[0].is_open = false;
  advance_time(1s);
  signal_reopening();  // This time the breaker is stuck.
  const GridTime start_time = now.grid;
  EXPECT_EQ(read_json("/view")["open"].size(), 0);
  EXPECT_LT(now.grid - start_time, 400ms);
}

TEST_F(Service, RateLimitSparesViewsAndCommands) {
  int served_count = 0;
  while (served_count < 5000 && send_request(make_read("/tags")).status == 200) {
    ++served_count;
  }
  EXPECT_NEAR(served_count, 1000, 1);
  EXPECT_EQ(send_request(make_read("/table")).status, 429);
  EXPECT_EQ(send_request(make_read("/view")).status, 200);
  EXPECT_EQ(send_command("/abort")["accepted"], true);
  advance_time(20ms);
  EXPECT_EQ(send_request(make_read("/table")).status, 200);
}

TEST(LargeExport, DelaysOnlyTheNextExportOfItsRoute) {
  Grid grid = load_grid();
  grid.feeders[0].tariff.assign(3 * static_cast<std::size_t>(max_read_bytes_per_s), 'x');
  ApiCluster cluster(std::move(grid));
  cluster.open_breaker(FeederId{0});
  cluster.advance_time(500ms);
  cluster.close_breaker(FeederId{0});
  cluster.advance_time(500ms);
  const auto get_status = [&](const char* path) {
    return cluster.send_request(ApiCluster::make_read(path)).status;
  };
  for (const char* path : {"/log.csv", "/closings.csv", "/alarms", "/log"}) {
    EXPECT_EQ(get_status(path), 200) << path;
  }
  cluster.advance_time(1900ms);
  EXPECT_EQ(get_status("/log.csv"), 429);
  cluster.advance_time(200ms);
  EXPECT_EQ(get_status("/log.csv"), 200);
}

TEST_F(Service, PendingCommandsAreBounded) {
  is_store_available = false;
  for (std::size_t index = 0; index < max_pending_command_count; ++index) {
    start_request(make_command("/restore"), get_leader());
  }
  EXPECT_EQ(send_request(make_command("/restore")).status, 429);
  EXPECT_THAT(send_request({"GET", "/metrics", viewer_token}).body,
              HasSubstr(R"(zomara_api_responses_total{status="429"} 1)"));
}

TEST_F(Service, RepeatsOfAnUnansweredCommandShareOneResult) {
  is_store_available = false;
  const HttpRequest restore = make_command("/restore");
  std::vector<std::uint64_t> ids(10);
  std::ranges::generate(ids, [&] { return start_request(restore, get_leader()); });
  const int status = wait_for_response(ids.front()).status;
  const GridTime result_time = now.grid;
  EXPECT_EQ(wait_for_response(ids.back()).status, status);
  EXPECT_EQ(now.grid, result_time);
}

TEST(RestartedCoordinator, ListsNoAlarmsUntilItHasReadTheStoreOrReportsThatItCannot) {
  ApiCluster cluster;
  cluster.is_store_available = false;
  cluster.restart_last_coordinator();
  const auto read_alarms = [&] {
    return cluster.wait_for_response(cluster.start_request(ApiCluster::make_read("/alarms"), 1));
  };
  EXPECT_EQ(read_alarms().status, 503);
  cluster.advance_time(2s);
  EXPECT_THAT(read_alarms().body, HasSubstr("store_unreachable"));
}

TEST(RestartedCoordinator, ShowsNoOldTableWhileItReadsTheStore) {
  ApiCluster cluster;
  const std::uint64_t page_size = get_page_size(Stream::table_record, cluster.grid.feeders.size());
  std::uint64_t version = 0;
  while (version <= page_size) {
    cluster.advance_time(60s);
    version = cluster.read_json("/status").at("table").at("version");
  }
  cluster.restart_last_coordinator();
  int table_count = 0;
  cluster.observe_store_response = [&](const Coordinator& coordinator) {
    const auto* table = api::find_newest_table(coordinator, cluster.now);
    if (table != nullptr && coordinator.get_config().index == 1) {
      EXPECT_GE(table->header().version(), version);
      ++table_count;
    }
  };
  cluster.advance_time(1s);
  EXPECT_GT(table_count, 0);
}

TEST(RestartedCoordinator, TakesShedLoadFromTheLog) {
  ApiCluster cluster;
  cluster.open_breaker(FeederId{0});
  cluster.advance_time(1s);
  cluster.restart_last_coordinator();
  cluster.advance_time(2s);
  const HttpResponse response =
      cluster.wait_for_response(cluster.start_request(ApiCluster::make_read("/status"), 1));
  EXPECT_NEAR(Json::parse(response.body).at("fleet").at("shed_mw"), cluster.grid.feeders[0].peak_mw,
              1e-3);
}

TEST(PartitionedView, ShowsAnUnknownBreakerOnlyOnTheMajoritySide) {
  ApiCluster cluster;
  cluster.breakers.pop_back();
  cluster.advance_time(2s);
  EXPECT_EQ(cluster.read_json("/view").at("unknown").size(), 1);
  cluster.reachable_concentrator_count = 1;
  cluster.advance_time(reading_timeout - 200ms);
  EXPECT_EQ(cluster.read_json("/view").at("reason"), "view_partial");
  EXPECT_EQ(cluster.read_json("/status").at("fleet").at("unknown_count"), 1);
}

TEST(PartitionedView, ServesNoShedPreviewWhileALeaderMayHaveBeenCutOff) {
  ApiCluster cluster;
  cluster.advance_time(2s);
  cluster.reachable_concentrator_count = 1;
  cluster.advance_time(1100ms);
  EXPECT_EQ(cluster.read_json("/shed/preview?mw=10").value("reason", Json()), "view_partial");
  cluster.reachable_concentrator_count = 2;
  cluster.advance_time(1s);
  EXPECT_EQ(cluster.read_json("/shed/preview?mw=10").at("is_acceptable"), true);
}

TEST_F(Service, FollowerServesNoStoredStateOlderThanItsDocumentedLag) {
  const std::uint32_t follower = 1 - get_leader();
  is_store_available = false;
  advance_time(420ms);
  EXPECT_EQ(wait_for_response(start_request(make_read("/tags"), follower)).status, 503);
  const std::uint64_t id = start_request(make_read("/tags"), follower);
  is_store_available = true;
  EXPECT_EQ(wait_for_response(id).status, 200);
}

}  // namespace
}  // namespace zomara
