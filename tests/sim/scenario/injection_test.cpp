#include <set>

#include <gmock/gmock.h>

#include "sim/scenario/fault_tracker.hpp"
#include "sim/scenario/plant_schedule.hpp"
#include "sim/scenario/relay_selection.hpp"

namespace zomara {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class OverlappingFaults : public testing::Test {
 protected:
  std::vector<NodeOperation> update_node(const ScenarioEvent& event, bool is_start) {
    ExecutorOutput output;
    tracker.update_node(event, {.is_fault_start = is_start}, output);
    std::vector<NodeOperation> operations;
    for (const ExecutorAction& action : output) {
      last_action = std::get<ControlNode>(action);
      operations.push_back(last_action.operation);
    }
    return operations;
  }

  FaultTracker tracker;
  ControlNode last_action;
};

TEST_F(OverlappingFaults, NodeRestartsAfterItsLastCrashWithTheWorstDisk) {
  const ScenarioEvent first{.type = EventType::crash, .disk = RestartDisk::empty};
  const ScenarioEvent second{.type = EventType::crash};
  EXPECT_THAT(update_node(first, true), ElementsAre(NodeOperation::kill));
  EXPECT_THAT(update_node(second, true), IsEmpty());
  EXPECT_THAT(update_node(first, false), IsEmpty());
  EXPECT_THAT(update_node(second, false), ElementsAre(NodeOperation::start));
  EXPECT_EQ(last_action.disk, RestartDisk::empty);
  EXPECT_FALSE(tracker.has_fault({}));
}

TEST_F(OverlappingFaults, PauseOutlastsACrash) {
  const ScenarioEvent pause{.type = EventType::pause};
  const ScenarioEvent crash{.type = EventType::crash};
  EXPECT_THAT(update_node(pause, true), ElementsAre(NodeOperation::pause));
  EXPECT_THAT(update_node(crash, true), ElementsAre(NodeOperation::kill));
  EXPECT_THAT(update_node(crash, false), ElementsAre(NodeOperation::start, NodeOperation::pause));
  EXPECT_THAT(update_node(pause, false), ElementsAre(NodeOperation::resume));
}

TEST_F(OverlappingFaults, EachIsolationDirectionEndsSeparately) {
  const ScenarioEvent both{.type = EventType::isolate};
  update_node(both, true);
  update_node({.type = EventType::isolate, .direction = IsolationDirection::inbound}, true);
  update_node(both, false);
  EXPECT_TRUE(last_action.is_inbound_lost);
  EXPECT_FALSE(last_action.is_outbound_lost);
}

TEST_F(OverlappingFaults, NetworkReturnsToTheRemainingConditions) {
  const ScenarioEvent lossy{.type = EventType::network, .loss_percent = 5};
  const ScenarioEvent slow{.type = EventType::network, .loss_percent = 1, .delay_ms = 20};
  ExecutorOutput output;
  tracker.update_network(lossy, true, output);
  tracker.update_network(slow, true, output);
  EXPECT_EQ(std::get<SetNetworkConditions>(output.back()).loss_percent, 5);
  tracker.update_network(lossy, false, output);
  EXPECT_EQ(std::get<SetNetworkConditions>(output.back()).loss_percent, 1);
  EXPECT_EQ(std::get<SetNetworkConditions>(output.back()).delay_ms, 20);
}

TEST(PlantSchedule, BreakerStaysStuckUntilItsLastFaultEnds) {
  const Scenario scenario = parse_scenario(R"(duration_s = 9
      event = [{at_s = 1, type = "breaker_stuck", relays = "feeder:F001,F002", duration_s = 2},
               {at_s = 2, type = "breaker_stuck", relays = "feeder:F002"}])",
                                           "case.toml");
  const auto schedule = make_plant_schedule(scenario, select_relays(scenario, {}), GridTime());
  ASSERT_EQ(schedule.size(), 4);
  EXPECT_EQ(schedule[2].time, GridTime(3s));
  EXPECT_THAT(std::get<BreakerStuck>(schedule[2].event).feeders, ElementsAre(FeederId{0}));
  EXPECT_EQ(schedule[3].time, GridTime(9s));
  EXPECT_THAT(std::get<BreakerStuck>(schedule[3].event).feeders, ElementsAre(FeederId{1}));
}

TEST(RelaySelection, RandomIsSeededAndExcludesFaultyRelays) {
  Scenario scenario = parse_scenario(R"(duration_s = 9
      event = [{at_s = 1, type = "crash", relays = "rank:2-3"},
               {at_s = 1, type = "pause", relays = "random:200"},
               {at_s = 2, type = "isolate", relays = "random:258"}])",
                                     "case.toml");
  const std::vector<FeederId> ranking = {FeederId{7}, FeederId{5}, FeederId{9}};
  const auto selections = select_relays(scenario, ranking);
  EXPECT_THAT(selections[0], ElementsAre(FeederId{5}, FeederId{9}));
  std::set<FeederId> selected;
  for (const auto& relays : selections) {
    selected.insert(relays.begin(), relays.end());
  }
  EXPECT_EQ(selected.size(), 460);
  EXPECT_EQ(select_relays(scenario, ranking), selections);
  ++scenario.seed;
  EXPECT_NE(select_relays(scenario, ranking), selections);
}

TEST(RelaySelection, RandomDrawsFromAnIsolatedFleet) {
  const Scenario scenario = parse_scenario(R"(duration_s = 9
      event = [{at_s = 1, type = "isolate", relays = "all"},
               {at_s = 2, type = "crash", relays = "random:46"}])",
                                           "case.toml");
  EXPECT_EQ(select_relays(scenario, {})[1].size(), 46);
}

}  // namespace
}  // namespace zomara
