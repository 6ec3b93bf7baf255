#include "ops/update/restart_plan.hpp"

#include <gmock/gmock.h>

namespace zomara {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RestartPlan : public testing::Test {
 protected:
  RestartPlan() {
    for (const Role role :
         {Role::store, Role::coordinator, Role::relay, Role::relay, Role::relay, Role::relay}) {
      nodes.push_back({.id = {role, static_cast<std::uint32_t>(nodes.size())},
                       .needs_restart = true,
                       .is_in_service = true});
    }
  }

  std::vector<std::uint32_t> restart_selected() {
    std::vector<std::uint32_t> indexes;
    for (const NodeObservation& node : select_restarts(nodes, 2)) {
      indexes.push_back(node.id.index);
      nodes[node.id.index] = {node.id};
    }
    return indexes;
  }

  std::vector<NodeObservation> nodes;
};

TEST_F(RestartPlan, EachRestartWaitsForAnEarlierOneToReturnToService) {
  EXPECT_THAT(restart_selected(), ElementsAre(0));
  EXPECT_THAT(restart_selected(), IsEmpty());
  nodes[0].is_in_service = true;
  EXPECT_THAT(restart_selected(), ElementsAre(1));
  EXPECT_THAT(restart_selected(), IsEmpty());
  nodes[1].is_in_service = true;
  EXPECT_THAT(restart_selected(), ElementsAre(2, 3));
  EXPECT_THAT(restart_selected(), IsEmpty());
  nodes[3].is_in_service = true;
  EXPECT_THAT(restart_selected(), ElementsAre(4));
}

TEST_F(RestartPlan, NothingRestartsWhileTheStoreLacksAMember) {
  nodes[0].is_in_service = false;
  EXPECT_THAT(restart_selected(), IsEmpty());
}

TEST_F(RestartPlan, FailureOfAnotherStoreMemberDelaysOnlyServers) {
  nodes[0].is_store_degraded = true;
  for (const std::size_t index : {0, 1}) {
    EXPECT_THAT(restart_selected(), IsEmpty());
    nodes[index].needs_restart = false;
  }
  EXPECT_THAT(restart_selected(), ElementsAre(2, 3));
}

TEST_F(RestartPlan, FailedRelayRestartsFirstAndCountsTowardTheLimit) {
  nodes[0].needs_restart = nodes[1].needs_restart = false;
  nodes[5].is_in_service = false;
  EXPECT_THAT(restart_selected(), ElementsAre(5, 2));
}

TEST_F(RestartPlan, UpgradeOfAServerHostLeavesItsRelaysAndBusNode) {
  nodes.push_back({.id = {Role::bus, 6}, .needs_restart = true, .is_in_service = true});
  std::vector<NodeId> ids;
  for (NodeObservation& node : nodes) {
    node.is_program_replaced = true;
    ids.push_back(node.id);
  }
  EXPECT_TRUE(has_relays_beside_servers(ids, {}));
  EXPECT_FALSE(has_relays_beside_servers({ids.begin() + 2, ids.end()}, {}));
  EXPECT_FALSE(has_relays_beside_servers({ids.begin(), ids.begin() + 2}, {}));
  ids.push_back({Role::concentrator, 0});
  EXPECT_FALSE(has_relays_beside_servers(ids, {.concentrator_count = 1, .coordinator_count = 1}));
  EXPECT_EQ(postpone_field_upgrades(nodes), 5);
  EXPECT_THAT(nodes, testing::SizeIs(2));
}

TEST(DeferredNodes, AreTheRelaysThatAServerHostGains) {
  const NodeId server{Role::concentrator, 0};
  const NodeId kept{Role::relay, 1};
  const NodeId added{Role::relay, 2};
  EXPECT_THAT(list_deferred_nodes({kept}, {server, kept, added}), ElementsAre(added));
  EXPECT_THAT(list_deferred_nodes({kept}, {kept, added}), IsEmpty());
}

}  // namespace
}  // namespace zomara
