#include <gmock/gmock.h>

#include "api_cluster.hpp"

namespace zomara {
namespace {

struct KnownIssueApi : testing::Test, ApiCluster {};

/// `/alarms` should have status 503 too, or state the lag.
TEST_F(KnownIssueApi, LaggingFollowerServesAlarmsWithNoStoreAlarm) {
  const std::uint32_t follower = 1 - get_leader();
  is_store_available = false;
  advance_time(600ms);
  const HttpResponse alarms = wait_for_response(start_request(make_read("/alarms"), follower));
  EXPECT_EQ(alarms.status, 200);
  EXPECT_THAT(alarms.body, testing::Not(testing::HasSubstr("store_unreachable")));
  EXPECT_EQ(wait_for_response(start_request(make_read("/tags"), follower)).status, 503);
}

/// The protected feeder should stay closed.
TEST_F(KnownIssueApi, WhatIfOfADispatchOpensAProtectedFeeder) {
  const auto list_opened_feeders = [&] {
    const Json body = {{"units", {"G02"}}, {"dispatch", grid.dispatches.front().name}};
    return Json::parse(send_request({"POST", "/api/v1/what-if", viewer_token, body.dump()}).body)
        .at("feeders");
  };
  const Json feeders = list_opened_feeders();
  ASSERT_EQ(send_command("/settings", {{"feeders", Json::array({feeders.at(0)})},
                                       {"is_protected", true}})["accepted"],
            true);
  advance_time(40s);
  EXPECT_EQ(list_opened_feeders(), feeders);
}

/// The inhibit ends before the slot begins, so the notices should not change.
TEST_F(KnownIssueApi, ShortInhibitRemovesAFeederFromALaterSlotsNotices) {
  advance_time(10s);
  ASSERT_EQ(
      send_command("/rotating-outage",
                   {{"mw", 5}, {"duration_s", 7'200}, {"slot_duration_s", 1'800}})["accepted"],
      true);
  const auto list_feeders = [&] {
    return read_json("/rotating-outage")["items"].at(2).at("feeders");
  };
  const Json feeder = list_feeders().at(0);
  send_command("/settings", {{"feeders", Json::array({feeder})}, {"inhibit_duration_s", 60}});
  advance_time(2s);
  EXPECT_THAT(list_feeders(), testing::Not(testing::Contains(feeder)));
}

/// The feeder is open, so protecting it blocks no armed load, and should be accepted.
TEST_F(KnownIssueApi, OpenFeederCannotBeProtectedWhileTooLittleIsArmed) {
  for (std::uint32_t feeder = 0; feeder + 20 < breakers.size(); ++feeder) {
    open_breaker(FeederId{feeder}, wire::CAUSE_EXTERNAL);
  }
  advance_time(5s);
  EXPECT_EQ(send_command("/settings", {{"feeders", {"F001"}}, {"is_protected", true}})["reason"],
            "largest_unit_uncovered");
}

}  // namespace
}  // namespace zomara
