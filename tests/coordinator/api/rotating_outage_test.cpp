#include <gtest/gtest.h>

#include "api_cluster.hpp"

namespace zomara {
namespace {

struct RotatingOutageApi : testing::Test, ApiCluster {};

TEST_F(RotatingOutageApi, CommandForAReplacedPlanIsRefused) {
  Json plan = {
      {"mw", 5}, {"duration_s", 7200}, {"slot_duration_s", 1800}, {"should_replace", true}};
  plan["start_s"] = read_json("/status")["time_s"].get<double>() + 3600;
  ASSERT_EQ(send_command("/rotating-outage", plan)["accepted"], true);
  plan["plan_id"] = read_json("/rotating-outage")["plan"]["id"];
  advance_time(1s);
  ASSERT_EQ(send_command("/rotating-outage", plan)["accepted"], true);
  EXPECT_EQ(send_command("/rotating-outage", plan)["reason"], "preview_changed");
  Json action = {{"action", "end"}, {"plan_id", plan["plan_id"]}};
  EXPECT_EQ(send_command("/rotating-outage/actions", action)["reason"], "preview_changed");
  action["plan_id"] = read_json("/rotating-outage")["plan"]["id"];
  EXPECT_EQ(send_command("/rotating-outage/actions", action)["accepted"], true);
}

}  // namespace
}  // namespace zomara
