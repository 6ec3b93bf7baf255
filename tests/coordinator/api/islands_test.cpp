#include <gmock/gmock.h>

#include "api_cluster.hpp"

namespace zomara {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

/// The concentrators report S38 to S40, with the unit G12, as an island.
struct IslandsApi : testing::Test, ApiCluster {
  static constexpr std::uint32_t first_separated_bus = 37;

  void report_islands(Duration duration, std::uint32_t first_dead_bus = 40) {
    for (const GridTime end = now.grid + duration; now.grid < end; advance_time(100ms)) {
      wire::Message message;
      wire::BusSummary& summary = *message.mutable_bus_summary();
      summary.set_sent_ns(to_nanoseconds(now.grid));
      for (std::uint32_t bus = 0; bus < grid.buses.size(); ++bus) {
        summary.mutable_bus_islands()->push_back(bus < first_separated_bus ? 0 : 1);
        wire::BusStatus& status = *summary.add_buses();
        status.set_bus(bus);
        if (bus >= first_dead_bus) {
          status.set_dead_ns(summary.sent_ns());
        } else {
          status.set_voltage_ns(summary.sent_ns());
          status.set_steady_since_ns(to_nanoseconds(now.grid - 40s));
          status.set_frequency_hz(bus < first_separated_bus ? 50.1F : 49.9F);
        }
      }
      send_message(Role::concentrator, message);
    }
  }

  long sum_customers(std::uint32_t first_bus) const {
    long count = 0;
    for (const Feeder& feeder : grid.feeders) {
      count += to_index(feeder.bus) >= first_bus ? feeder.customer_count : 0;
    }
    return count;
  }
};

TEST_F(IslandsApi, EachIslandHasItsOwnFrequencyUnitsAndReserve) {
  report_islands(1s);
  const Json island = read_json("/islands")["items"][1];
  EXPECT_THAT(island["substations"], ElementsAre("S38", "S39", "S40"));
  EXPECT_THAT(island["units"], ElementsAre("G12"));
  EXPECT_EQ(island["frequency_hz"], 49.9);
  EXPECT_EQ(island["headroom_mw"], 30 - 24 - 1.5);
  EXPECT_EQ(read_json("/status")["frequency_hz"], 50.1);
  EXPECT_EQ(read_json("/status")["island_count"], 2);
  EXPECT_EQ(read_json("/restore?island=s40")["headroom_mw"], island["headroom_mw"]);
  EXPECT_EQ(send_request(make_read("/restore?island=S41")).status, 400);
}

TEST_F(IslandsApi, CoverageIsUnknownAfterASplitWithNoLineStatus) {
  simulate_coverage();
  EXPECT_EQ(read_json("/coverage")["items"][0]["state"], "covered");
  report_islands(1s);
  const Json coverage = read_json("/coverage");
  EXPECT_THAT(coverage["unknown_reason"].dump(), HasSubstr("split"));
  EXPECT_EQ(coverage["items"][0]["state"], "unknown");
  EXPECT_EQ(coverage["contingencies"][0]["state"], "unknown");
}

TEST_F(IslandsApi, DeadAreaCountsEveryCustomerOnceAndLeavesTheTable) {
  const double load_mw = read_json("/status")["table"]["load_mw"];
  open_breaker(grid.substations.back().feeders.front());
  report_islands(3s, first_separated_bus);
  const Json status = read_json("/status");
  EXPECT_EQ(status["fleet"]["dark_customer_count"], sum_customers(first_separated_bus));
  EXPECT_NEAR(status["table"]["load_mw"], status["fleet"]["connected_mw"], 0.1);
  EXPECT_LT(status["table"]["load_mw"], load_mw - 50);
  EXPECT_THAT(read_json("/alarms").dump(), HasSubstr("substations_dead"));
  report_islands(1s, 0);
  EXPECT_EQ(read_json("/status")["fleet"]["dark_customer_count"], sum_customers(0));
}

TEST_F(IslandsApi, DeadAreaPreviewSeparatesUnsheddableFeedersAndBadInputOpensNothing) {
  report_islands(1s, first_separated_bus);
  const Json preview =
      Json::parse(send_request({"POST", "/api/v1/open-dead/preview", viewer_token, "{}"}).body);
  EXPECT_THAT(preview["substations"], ElementsAre("S38", "S39", "S40"));
  EXPECT_NEAR(preview["retained"]["load_mw"], 6.8, 0.1);
  for (const Json& names : {Json::array(), Json::array({"S41"}), Json::array({38})}) {
    EXPECT_EQ(send_request(make_command("/open-dead", {{"substations", names}})).status, 400);
  }
  EXPECT_EQ(send_command("/open-dead", {{"substations", {"S37", "S38"}}})["reason"], "not_dead");
  EXPECT_EQ(read_json("/restore")["dead_area_opening"], nullptr);
  EXPECT_EQ(send_command("/open-dead")["accepted"], true);
  EXPECT_EQ(read_json("/restore")["dead_area_opening"]["status"], "running");
}

TEST_F(IslandsApi, IncidentOfABlackoutOmitsTheBlackStart) {
  simulate_incident();
  report_islands(2s, 0);
  report_islands(12s, 1);
  const Json islands = read_json("/incidents/1")["incident"]["islands"];
  ASSERT_EQ(islands.size(), 1);
  EXPECT_EQ(islands[0]["is_dead"], true);
}

TEST_F(IslandsApi, IncidentOfASplitBlamesNoFeederOfAnotherIsland) {
  for (const Json table = read_json("/table?limit=400"); const Json& row : table["items"]) {
    if (const FeederId feeder =
            find_by_name<FeederId>(grid.feeders, row["feeder"].get<std::string>()).value();
        to_index(grid[feeder].bus) >= first_separated_bus) {
      open_breaker(feeder);
    }
  }
  report_islands(14s);
  const Json islands = read_json("/incidents/1")["incident"]["islands"];
  ASSERT_EQ(islands.size(), 2);
  EXPECT_EQ(islands[0]["shed_mw"], 0);
  EXPECT_GT(islands[1]["shed_mw"], 30);
  const std::string report = send_request(make_read("/incidents/1/report")).body;
  EXPECT_THAT(report, HasSubstr("Every armed feeder inside the cut opened."));
  EXPECT_THAT(report, HasSubstr("Island S01 shed 0.00 MW"));
}

}  // namespace
}  // namespace zomara
