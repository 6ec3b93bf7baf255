#include <algorithm>

#include <gtest/gtest.h>

#include "common/config/node_config.hpp"
#include "common/input/files.hpp"
#include "ops/deployment/deployment_writer.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

struct KnownIssueDeployment : testing::Test {
  KnownIssueDeployment() {
    std::filesystem::copy(ZOMARA_SOURCE_DIRECTORY "/examples/small-island", directory / "island");
  }

  void replace_text(const char* name, const std::string& original,
                    const std::string& replacement) const {
    std::string text = read_file(directory / "island" / name);
    write_file(directory / "island" / name,
               text.replace(text.find(original), original.size(), replacement));
  }

  Deployment write_files(const char* name) const {
    Deployment deployment = load_deployment(directory / "island/deployment.toml");
    write_deployment(deployment, directory / name);
    return deployment;
  }

  TemporaryDirectory directory;
};

/// A gateway refuses a goose.json that does not match the point maps. The copy should replace it.
TEST_F(KnownIssueDeployment, CopyOfNewFilesKeepsAStaleGooseFile) {
  write_files("modbus");
  replace_text("points.csv",
               "modbus://198.51.100.12:502/1,discrete:0,discrete:1,0,1,discrete:100,discrete:101",
               "goose,BAY1CTRL/XCBR1.Pos,,SHEDUFLS/PTRC1.Tr,SHEDUFLS/GGIO1.Ind1,not "
               "BAY1CTRL/XCBR1.Loc,BAY1CTRL/XCBR1.BlkCls");
  replace_text("deployment.toml", "substations",
               "goose_interfaces = ['eth1']\nscd = 'harbour.scd'\nsubstations");
  write_files("goose");
  const std::filesystem::path grid_directory = directory / "goose/harbour/grid";
  const std::string stale_text = read_file(grid_directory / "goose.json");
  using enum std::filesystem::copy_options;
  std::filesystem::copy(directory / "modbus/harbour/grid", grid_directory,
                        recursive | overwrite_existing);
  EXPECT_EQ(read_file(grid_directory / "goose.json"), stale_text);
}

/// A gateway's file should have a size that does not depend on the host count.
TEST_F(KnownIssueDeployment, GatewayListsEveryOtherHostsGateways) {
  const Deployment deployment = write_files("fleet");
  const std::vector<NodeId>& nodes = deployment.find_host("harbour")->nodes;
  const NodeId gateway = *std::ranges::find(nodes, Role::devices, &NodeId::role);
  const NodeConfig config = load_node_config(
      directory / "fleet/harbour/nodes" / ("devices-" + std::to_string(gateway.index) + ".toml"));
  EXPECT_EQ(std::ranges::count_if(config.peers,
                                  [](const Peer& peer) { return peer.id.role == Role::devices; }),
            deployment.count_nodes(Role::devices));
}

}  // namespace
}  // namespace zomara
