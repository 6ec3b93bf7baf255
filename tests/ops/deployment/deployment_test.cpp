#include <set>

#include "common/config/client_config.hpp"
#include "common/config/fields.hpp"
#include "common/config/node_config.hpp"
#include "common/input/files.hpp"
#include "ops/deployment/deployment_writer.hpp"
#include "support/input_error.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

namespace fs = std::filesystem;

// The addresses are for documentation (RFC 5737), and these tests only write files.
constexpr std::string_view two_hosts = R"([[host]]
name = "centre"
address = "192.0.2.1"
roles = ["plant", "store", "store", "store", "coordinator", "coordinator", "coordinator"]
substations = ["S01"]

[[host]]
name = "field"
address = "192.0.2.2"
roles = ["concentrator", "concentrator", "concentrator", "relay"]
)";

class DeploymentTest : public testing::Test {
 protected:
  Deployment load_edited(const std::string& original = "",
                         const std::string& replacement = "") const {
    std::string text(two_hosts);
    text.replace(text.find(original), original.size(), replacement);
    write_file(directory / "island.toml", text);
    return load_deployment(directory / "island.toml");
  }

  TemporaryDirectory directory;
  const fs::path output_directory = directory / "output";
  const fs::path relay_file = output_directory / "centre/nodes/relay-0.toml";
};

TEST_F(DeploymentTest, AssignsEveryRelayOnce) {
  const Deployment deployment = load_edited();
  EXPECT_EQ(deployment.count_nodes(Role::relay), 460);
  EXPECT_EQ(std::ranges::count(deployment.hosts[0].nodes, Role::relay, &NodeId::role), 12);
  EXPECT_EQ(deployment.count_nodes(Role::bus), 4);
  EXPECT_FALSE(deployment.has_fault_injection);
}

TEST_F(DeploymentTest, EachOf2000HostsHasItsOwnBusNodesAndTheFirstKeepTheirIndexes) {
  std::string text = "relay_count = 25000\n" + std::string(two_hosts);
  for (int index = 0; index < 2000; ++index) {
    text +=
        fmt::format("[[host]]\nname = \"s{}\"\naddress = \"198.18.{}.{}\"\nroles = [\"relay\"]\n",
                    index, index / 250, 1 + index % 250);
  }
  write_file(directory / "island.toml", text);
  const Deployment deployment = load_deployment(directory / "island.toml");
  std::set<NodeId> bus_nodes;
  for (const HostPlan& host : deployment.hosts) {
    std::ranges::copy_if(host.nodes, std::inserter(bus_nodes, bus_nodes.end()),
                         [](NodeId node) { return node.role == Role::bus; });
  }
  EXPECT_GT(bus_nodes.size(), 3900);
  EXPECT_EQ(bus_nodes.size(), deployment.count_nodes(Role::bus));
  EXPECT_EQ(std::ranges::count(deployment.hosts[1].nodes, NodeId{Role::bus, 1001}), 1);
}

TEST_F(DeploymentTest, ErrorsNameFileLineAndCause) {
  EXPECT_INPUT_ERROR(load_edited("S01", "S99"),
                     "island.toml line 5: substation \"S99\" is unknown");
  EXPECT_INPUT_ERROR(load_edited("\"store\", ", ""), "role store 3 or 5 times, got 2");
  EXPECT_INPUT_ERROR(load_edited(", \"relay\"", ""),
                     "no host runs the relays of substation \"S02\"");
  EXPECT_INPUT_ERROR(load_edited("field", "../field"), "line 8: name must be");
  EXPECT_INPUT_ERROR(load_edited("192.0.2.2", "192.0.2.1"), "overlap another host's");
  EXPECT_INPUT_ERROR(load_edited("192.0.2.2", "127.0.0.1"), "line 9: either every address");
  for (const char* address : {"192.000.002.021", "192.0.2", "0xC0.0.2.2"}) {
    EXPECT_INPUT_ERROR(load_edited("192.0.2.2", address), "line 9: address must be");
  }
}

TEST_F(DeploymentTest, SecretKeyIsInOneFileThatOnlyItsUserCanRead) {
  write_deployment(load_edited(), output_directory);
  const std::string secret = encode_hex(load_node_config(relay_file).keys.secret_key).substr(0, 64);
  for (const auto& entry : fs::recursive_directory_iterator(output_directory)) {
    if (entry.is_regular_file() && entry.path() != relay_file) {
      ASSERT_EQ(read_file(entry.path()).find(secret), std::string::npos) << entry.path();
    }
  }
  EXPECT_EQ(fs::status(relay_file).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  fs::permissions(relay_file, fs::perms::others_read, fs::perm_options::add);
  EXPECT_INPUT_ERROR(load_node_config(relay_file), "chmod 600");
}

TEST_F(DeploymentTest, HostDirectoryCanMoveAndUsesTlsOffLoopback) {
  write_deployment(load_edited(), output_directory);
  fs::rename(output_directory / "centre", directory / "moved");
  const HostConfig host = load_host_config(directory / "moved");
  const NodeConfig coordinator = load_node_config(host.get_node_file({Role::coordinator, 1}));
  EXPECT_TRUE(fs::exists(coordinator.get_listener_tls().value().private_key));
  EXPECT_EQ(coordinator.data_directory, directory / "moved/data/coordinator-1");
  const ClientConfig viewer = load_client_config(output_directory / "client/viewer.toml");
  EXPECT_EQ(authenticate_token(coordinator.accounts, viewer.token).role, Access::viewer);
  EXPECT_TRUE(viewer.tls.has_value());
}

TEST_F(DeploymentTest, ExistingOutputIsKept) {
  write_deployment(load_edited(), output_directory, DeploymentData::omit);
  const std::string content = read_file(relay_file);
  EXPECT_INPUT_ERROR(write_deployment(load_edited(), output_directory), "is not empty");
  EXPECT_EQ(read_file(relay_file), content);
  EXPECT_FALSE(fs::exists(output_directory / "centre/data/store-0"));
}

TEST_F(DeploymentTest, UnknownFormatVersionIsRefused) {
  write_private_file(directory / "node.toml", "format_version = 2\n");
  EXPECT_INPUT_ERROR(load_node_config(directory / "node.toml"), "reads format_version 1, got 2");
}

}  // namespace
}  // namespace zomara
