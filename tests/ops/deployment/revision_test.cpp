#include <set>

#include "common/config/client_config.hpp"
#include "common/config/node_status.hpp"
#include "ops/deployment/deployment_fixture.hpp"
#include "support/input_error.hpp"

namespace zomara {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

constexpr NodeId coordinator{Role::coordinator, 1};
constexpr NodeId relay{Role::relay, 2};

class Revision : public RevisionFixture {
 protected:
  std::map<NodeId, NodeConfig> load_nodes(int number) const {
    std::map<NodeId, NodeConfig> nodes;
    for (const auto& entry : fs::recursive_directory_iterator(directory / std::to_string(number))) {
      if (entry.path().parent_path().filename() == "nodes" && entry.path().extension() == ".toml") {
        const NodeConfig config = load_node_config(entry.path());
        EXPECT_TRUE(nodes.emplace(config.self.id, config).second) << entry.path();
      }
    }
    return nodes;
  }

  std::set<Role> list_restarted_roles() const {
    std::set<Role> roles;
    const auto previous = load_nodes(revision - 1);
    for (const auto& [id, config] : load_nodes(revision)) {
      if (previous.contains(id) &&
          hash_startup_settings(config) != hash_startup_settings(previous.at(id))) {
        roles.insert(id.role);
      }
    }
    return roles;
  }

  Account authenticate_client(const std::string& path) const {
    return authenticate_token(load_nodes(revision).at(coordinator).accounts,
                              load_client_config(directory / path).token);
  }
};

TEST_F(Revision, UnchangedDeploymentKeepsEveryFile) {
  write_revision();
  for (const auto& entry : fs::recursive_directory_iterator(directory / "2")) {
    if (entry.is_regular_file() && entry.path().filename() != host_file_name) {
      EXPECT_EQ(read_file(entry), read_file(directory / "1" / fs::relative(entry, directory / "2")))
          << entry.path();
    }
  }
}

TEST_F(Revision, RemovedAccountIsRevokedWithoutARestartAndItsTokenNeverReturns) {
  edit_file("island.toml", "ana", "eva");
  write_revision();
  EXPECT_EQ(authenticate_client("1/client/ana.toml").role, Access::anonymous);
  EXPECT_EQ(authenticate_client("1/client/ben.toml").name, "ben");
  EXPECT_EQ(authenticate_client("2/client/eva.toml").role, Access::operator_role);
  EXPECT_THAT(read_file(directory / "2/centre/nodes/coordinator-1.toml"),
              Not(HasSubstr(load_client_config(directory / "2/client/eva.toml").token)));
  EXPECT_THAT(list_restarted_roles(), IsEmpty());
  edit_file("island.toml", "eva", "ana");
  write_revision();
  EXPECT_EQ(authenticate_client("1/client/ana.toml").role, Access::anonymous);
  edit_file("island.toml", "ben", "Ana");
  EXPECT_INPUT_ERROR(write_revision(), "line 2: name \"Ana\" appears twice");
}

TEST_F(Revision, RotationReplacesKeysAndCertificatesAndRestartsNoRelay) {
  for (std::uint32_t step = 0; step < rotation_step_count; ++step) {
    write_revision(true);
    EXPECT_THAT(list_restarted_roles(),
                ElementsAre(Role::concentrator, Role::coordinator, Role::store, Role::plant));
  }
  const auto get_self = [&](int number) { return load_nodes(number).at(relay).self; };
  EXPECT_EQ(get_self(2).public_key, get_self(1).public_key);
  EXPECT_EQ(get_self(3).public_key, get_self(2).alternate_public_key);
  EXPECT_EQ(get_self(3).alternate_public_key, get_self(1).public_key);
  EXPECT_EQ(get_self(4).public_key, get_self(3).public_key);
  EXPECT_FALSE(get_self(4).alternate_public_key);
  const std::string old_authority = read_file(directory / "1/centre/authority.pem");
  const std::string new_authority = read_file(directory / "4/centre/authority.pem");
  EXPECT_THAT(new_authority, Not(HasSubstr(old_authority)));
  EXPECT_EQ(read_file(directory / "2/client/authority.pem"), old_authority + new_authority);
  EXPECT_EQ(read_file(directory / "2/centre/nodes/store-0.key"),
            read_file(directory / "1/centre/nodes/store-0.key"));
  EXPECT_NE(read_file(directory / "3/centre/nodes/store-0.key"),
            read_file(directory / "2/centre/nodes/store-0.key"));
}

TEST_F(Revision, RefusesToRetireAFeederThatCanStillBeShed) {
  edit_file("grid/feeders.csv", "true,false", "false,true");
  EXPECT_INPUT_ERROR(write_revision(), "feeder \"A\" could still be shed");
}

TEST_F(Revision, AddedAndRetiredFeedersLeaveOtherRelaysTheirPortsAndKeys) {
  edit_file("grid/feeders.csv", "true,false", "false,false");
  write_revision();
  write_feeders("D," + get_substation(0) + ",5,1,home,4,true,\n");
  edit_file("grid/feeders.csv", "true,false", "true,true");
  write_revision();
  const auto nodes = load_nodes(3);
  EXPECT_FALSE(nodes.contains({Role::relay, 0}));
  EXPECT_THAT(nodes.at({Role::relay, 3}).substation_feeders,
              ElementsAre(FeederId{0}, FeederId{1}, FeederId{3}));
  EXPECT_EQ(nodes.at(relay).self.first_port, load_nodes(1).at(relay).self.first_port);
  EXPECT_EQ(nodes.at(relay).self.public_key, load_nodes(1).at(relay).self.public_key);
  std::set<std::string> endpoints;
  for (const auto& [id, config] : nodes) {
    for (std::uint16_t offset = 0; offset < get_port_count(id.role); ++offset) {
      EXPECT_TRUE(endpoints.insert(to_string(config.self.get_endpoint(offset))).second);
    }
  }
}

TEST_F(Revision, NodesOfARetiredHostMoveWithNewKeysAndNoOtherNodeMoves) {
  edit_file("island.toml",
            "[[host]]\nname = \"spare\"\naddress = \"192.0.2.3\"\nroles = [\"coordinator\"]\n", "");
  edit_file("island.toml", "\"relay\"]\n",
            "\"relay\"]\n[[host]]\nname = \"new\"\naddress = \"192.0.2.4\"\nroles = "
            "[\"coordinator\", \"relay\"]\n");
  write_revision();
  const auto nodes = load_nodes(2);
  for (const auto& [id, previous] : load_nodes(1)) {
    if (previous.self.address != "192.0.2.3") {
      EXPECT_EQ(to_string(nodes.at(id).self.get_endpoint()),
                to_string(previous.self.get_endpoint()));
      EXPECT_EQ(nodes.at(id).self.host_index, previous.self.host_index);
    } else if (id.role == Role::coordinator) {
      EXPECT_EQ(nodes.at(id).self.address, "192.0.2.4");
      EXPECT_NE(nodes.at(id).self.public_key, previous.self.public_key);
    }
  }
}

TEST_F(Revision, RefusesToMoveASubstationWithoutFeeders) {
  const Grid grid = load_grid(directory / "grid");
  const std::string text = read_file(directory / "grid/substations.csv");
  const std::size_t first_row = text.find('\n') + 1;
  const std::size_t last_row = text.rfind('\n', text.size() - 2) + 1;
  ASSERT_GT(grid.buses.size(), grid.substations.size());
  write_file(directory / "grid/substations.csv", text.substr(0, first_row) + text.substr(last_row) +
                                                     text.substr(first_row, last_row - first_row));
  EXPECT_INPUT_ERROR(write_revision(), "is missing or has moved");
}

TEST_F(Revision, RefusesChangesThatWouldReassignStoredData) {
  edit_file("grid/feeders.csv", "\nB,", "\nX,");
  EXPECT_INPUT_ERROR(write_revision(), "feeders.csv: \"B\" is missing or has moved");
  write_feeders("");
  edit_file("grid/feeders.csv", "\nB," + get_substation(0), "\nB," + get_substation(1));
  EXPECT_INPUT_ERROR(write_revision(), "feeder \"B\" must stay at");
  write_feeders("");
  edit_file("island.toml", "\"store\", ", "");
  edit_file("island.toml", "[\"coordinator\"]", R"(["coordinator", "store"])");
  EXPECT_INPUT_ERROR(write_revision(), "the store role of host");
  EXPECT_FALSE(fs::exists(directory / "2"));
  fs::remove_all(directory / "1/spare");
  EXPECT_INPUT_ERROR(write_revision(), "one directory for each host");
}

TEST_F(Revision, NewCertificateWithoutTheAuthorityKeyNeedsARotation) {
  fs::remove_all(directory / "1/authority");
  write_revision();
  edit_file("island.toml", "spare", "other");
  EXPECT_INPUT_ERROR(write_revision(), "--rotate-keys");
  edit_file("island.toml", "other", "spare");
  write_revision(true);
  write_revision(true);
  edit_file("island.toml", "spare", "other");
  write_revision();
  EXPECT_TRUE(load_nodes(revision).at({Role::coordinator, 0}).alternate_keys);
}

TEST_F(Revision, NewDnsNameOfAHostReplacesItsCertificates) {
  const Deployment previous = load_written_deployment(directory / "1");
  Deployment deployment = load_deployment(directory / "island.toml", previous);
  deployment.hosts[0].dns_name = "spare.example";
  write_deployment(deployment, directory / "2", DeploymentData::omit,
                   load_secrets(previous, directory / "1"));
  const auto is_kept = [&](const std::string& path) {
    return read_file(directory / "1" / path) == read_file(directory / "2" / path);
  };
  EXPECT_FALSE(is_kept("spare/nodes/coordinator-0.pem"));
  EXPECT_TRUE(is_kept("centre/nodes/coordinator-1.pem"));
}

}  // namespace
}  // namespace zomara
