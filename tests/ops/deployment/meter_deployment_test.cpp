#include <gmock/gmock.h>

#include "common/config/node_config.hpp"
#include "ops/deployment/deployment_fixture.hpp"
#include "support/input_error.hpp"

namespace zomara {
namespace {

class MeterDeploymentTest : public RevisionFixture {
 protected:
  HostConfig load_host(const std::string& name) const {
    return load_host_config(directory / std::to_string(revision) / name);
  }

  NodeConfig load_node(const std::string& host_name, NodeId node) const {
    return load_node_config(load_host(host_name).get_node_file(node));
  }

  static std::size_t count_meter_peers(const NodeConfig& config) {
    return std::ranges::count(config.peers, Role::meter,
                              [](const Peer& peer) { return peer.id.role; });
  }

  const Grid grid = load_grid(directory / "grid");
};

TEST_F(MeterDeploymentTest, EachUnitHasMeterWithOwnKeyThatKnowsOnlyConcentrators) {
  std::set<PublicKey> keys;
  for (std::size_t index = 0; index < grid.units.size(); ++index) {
    const NodeConfig config = load_node("field", to_node(to_id<UnitId>(index)));
    keys.insert(config.self.public_key);
    EXPECT_EQ(config.peers.size(), 3);
    EXPECT_DOUBLE_EQ(config.max_terminal_mva, 10 * grid.units[index].rating_mva);
  }
  EXPECT_EQ(keys.size(), grid.units.size());
  EXPECT_EQ(count_meter_peers(load_node("field", {Role::concentrator, 0})), grid.units.size());
  EXPECT_EQ(count_meter_peers(load_node("centre", {Role::plant, 0})), grid.units.size());
  EXPECT_EQ(count_meter_peers(load_node("centre", {Role::store, 0})), 0);
  EXPECT_EQ(load_node_config(load_host("field").get_process_bus_node_file()).self.id.role,
            Role::bus);
}

TEST_F(MeterDeploymentTest, MeterRunsOnHostThatNamesItsBusWithTwoLanes) {
  for (std::size_t index = 0; index < grid.units.size(); ++index) {
    const std::string original = read_file(directory / "island.toml");
    edit_file(
        "island.toml", "name = \"spare\"",
        fmt::format("name = \"spare\"\nsubstations = [\"{}\"]", grid[grid.units[index].bus].name));
    const Deployment deployment = load_deployment(directory / "island.toml");
    const std::vector<NodeId>& nodes = deployment.find_host("spare")->nodes;
    EXPECT_THAT(nodes, testing::Contains(to_node(to_id<UnitId>(index))));
    EXPECT_EQ(std::ranges::count(nodes, Role::bus, &NodeId::role), 2);
    EXPECT_EQ(deployment.count_nodes(Role::meter), grid.units.size());
    write_file(directory / "island.toml", original);
  }
}

TEST_F(MeterDeploymentTest, NodeFileOfEarlierReleaseHasNoMeters) {
  EXPECT_TRUE(load_node("field", {Role::relay, 0}).options.unit_meters);
  edit_file("1/field/nodes/relay-0.toml", "unit_meters = true", "");
  permissions(directory / "1/field/nodes/relay-0.toml", std::filesystem::perms::owner_read);
  EXPECT_FALSE(load_node("field", {Role::relay, 0}).options.unit_meters);
}

TEST_F(MeterDeploymentTest, SimulatedPlantRefusesUnitPoints) {
  edit_file("island.toml", "[[host]]", "unit_points = 'units.csv'\n[[host]]");
  EXPECT_INPUT_ERROR(load_deployment(directory / "island.toml"),
                     "line 3: unit_points is for real devices");
}

TEST_F(MeterDeploymentTest, MetersAreAddedOnlineAndOtherNodesKeepKeysAndPorts) {
  edit_file("island.toml", "[[host]]", "system = { unit_meters = false }\n[[host]]");
  write_revision();
  const HostConfig previous = load_host("field");
  EXPECT_EQ(std::ranges::count(previous.nodes, Role::meter, &NodeId::role), 0);
  edit_file("island.toml", "unit_meters = false", "unit_meters = true");
  write_revision();
  EXPECT_EQ(load_host("field").nodes.size(), previous.nodes.size() + grid.units.size());
  for (const NodeId node : previous.nodes) {
    const Peer expected = load_node_config(previous.get_node_file(node)).self;
    EXPECT_EQ(load_node("field", node).self.public_key, expected.public_key);
    EXPECT_EQ(load_node("field", node).self.first_port, expected.first_port);
  }
}

}  // namespace
}  // namespace zomara
