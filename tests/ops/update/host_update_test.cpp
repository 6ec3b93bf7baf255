#include "ops/update/host_update.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <cstdlib>

#include "common/bus/layout.hpp"
#include "common/config/node_config.hpp"
#include "common/process/child_process.hpp"
#include "ops/deployment/deployment_fixture.hpp"
#include "ops/supervisor/host_data.hpp"
#include "ops/supervisor/host_directories.hpp"
#include "ops/update/host_files.hpp"
#include "store/etcd/member_disk.hpp"
#include "support/input_error.hpp"

namespace zomara {
namespace {

namespace fs = std::filesystem;

class StoppedHostUpdate : public RevisionFixture {
 protected:
  StoppedHostUpdate() {
    fs::copy(directory / "1/field", host_directory, fs::copy_options::recursive);
  }

  bool apply_revision(const std::string& path) const {
    return update_host({host_directory, directory / path});
  }

  const fs::path host_directory = directory / "host";
};

TEST_F(StoppedHostUpdate, RetiredRelayLosesItsKeyAndKeepsItsData) {
  write_file(host_directory / "data/relay-0/log", "opening");
  edit_file("grid/feeders.csv", "true,false", "false,false");
  write_revision();
  EXPECT_TRUE(apply_revision("2/field"));
  edit_file("grid/feeders.csv", "false,false", "false,true");
  write_revision();
  EXPECT_TRUE(apply_revision("3/field"));
  EXPECT_TRUE(apply_revision("3/field"));
  EXPECT_EQ(load_host_config(host_directory).revision, 3);
  EXPECT_FALSE(fs::exists(host_directory / "nodes/relay-0.toml"));
  EXPECT_EQ(read_file(host_directory / "data/relay-0/log"), "opening");
  EXPECT_INPUT_ERROR(apply_revision("1/field"), "revision 1 is older");
}

TEST_F(StoppedHostUpdate, RepeatedUpdateKnowsTheNodesOfThePreviousRevision) {
  const HostConfig first{.directory = host_directory, .nodes = {{Role::store, 0}}, .revision = 1};
  HostConfig second = first;
  second.revision = 2;
  second.nodes.push_back({Role::relay, 7});
  EXPECT_EQ(record_previous_nodes(first, second), first.nodes);
  EXPECT_EQ(record_previous_nodes(second, second), first.nodes);
  HostConfig third = second;
  third.revision = 3;
  EXPECT_EQ(record_previous_nodes(third, third), third.nodes);
  EXPECT_EQ(record_previous_nodes(second, third), second.nodes);
}

TEST_F(StoppedHostUpdate, RootAppliesARevisionThatTheHostsOwnerCannotRead) {
  constexpr uid_t service_user = 65'534;
  write_revision();
  if (::chown(host_directory.c_str(), service_user, service_user) != 0) {
    GTEST_SKIP() << "changing an owner needs root";
  }
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(host_directory)) {
    ASSERT_EQ(::chown(entry.path().c_str(), service_user, service_user), 0);
  }
  fs::permissions(host_directory.parent_path(), fs::perms::others_exec, fs::perm_options::add);
  // The update changes its process's user, so it runs in a child.
  EXPECT_EXIT(std::_Exit(apply_revision("2/field") ? 0 : 1), testing::ExitedWithCode(0), "");
  EXPECT_EQ(load_host_config(host_directory).revision, 2);
}

TEST_F(StoppedHostUpdate, PlantGetsNewSettingsAndKeepsItsState) {
  const fs::path data_directory = directory / "1/centre/data/plant-0";
  const std::string settings = read_file(data_directory / "plant.toml");
  write_file(data_directory / "plant.toml", settings + "[system]\nremoved_key = 1\n");
  write_file(data_directory / "state.toml", "breakers");
  write_revision();
  EXPECT_TRUE(update_host({directory / "1/centre", directory / "2/centre"}));
  EXPECT_EQ(read_file(data_directory / "plant.toml"), settings);
  EXPECT_EQ(read_file(data_directory / "state.toml"), "breakers");
}

TEST_F(StoppedHostUpdate, RefusesWrongFilesAndChangesNothing) {
  write_revision(true);
  write_revision(true);
  write_deployment(load_deployment(directory / "island.toml"), directory / "other");
  fs::remove(directory / "2/field/nodes/concentrator-2.key");
  EXPECT_INPUT_ERROR(apply_revision("2/centre"), "for host \"centre\", expected \"field\"");
  EXPECT_INPUT_ERROR(apply_revision("other/field"), "another deployment");
  EXPECT_INPUT_ERROR(apply_revision("3/field"), "each step of a key rotation");
  EXPECT_INPUT_ERROR(apply_revision("2/field"), "concentrator-2.key: cannot read");
  for (const char* path : {"host.toml", "nodes/relay-0.toml", "nodes/concentrator-0.toml"}) {
    EXPECT_EQ(read_file(host_directory / path), read_file(directory / "1/field" / path));
  }
}

TEST_F(StoppedHostUpdate, MustBeStoppedIfItsProcessBusHasAnotherFormat) {
  const HostConfig host = load_host_config(host_directory);
  write_revision();
  {
    const HostDirectories supervisor_lock(host);
    write_file(host.runtime_directory / "process-bus", "\1");
    EXPECT_INPUT_ERROR(apply_revision("2/field"), "cannot run beside the host's nodes");
    EXPECT_EQ(load_host_config(host_directory).revision, 1);
  }
  EXPECT_TRUE(apply_revision("2/field"));
}

TEST_F(StoppedHostUpdate, RefusesARevisionThatOmitsTheInstalledOne) {
  write_revision();
  EXPECT_TRUE(apply_revision("2/field"));
  fs::remove_all(directory / "2");
  revision = 1;
  for (const char* path : {"2/field", "3/field"}) {
    write_revision();
    EXPECT_INPUT_ERROR(apply_revision(path), "do not derive from the host's revision 2");
  }
}

TEST_F(StoppedHostUpdate, CopyOfARunningHostLeavesItsRuntimeDirectory) {
  const HostConfig host = load_host_config(host_directory);
  const HostConfig copy = load_host_config(directory / "1/field");
  const HostDirectories supervisor_lock(host);
  EXPECT_INPUT_ERROR(HostDirectories{copy}, "already running from another directory");
  EXPECT_TRUE(fs::exists(host.runtime_directory));
}

TEST_F(StoppedHostUpdate, RenumberedStoreMemberKeepsItsDataAndMovedRelaysAreRefused) {
  HostConfig host{.directory = host_directory, .nodes = {{Role::store, 2}}};
  fs::create_directories(host_directory / "data/store-0/etcd-1");
  match_data_to_nodes(host);
  EXPECT_TRUE(fs::exists(host_directory / "data/store-2/etcd-1"));
  host.nodes.push_back({Role::relay, 7});
  EXPECT_INPUT_ERROR(match_data_to_nodes(host), "--renew --from");
}

TEST_F(StoppedHostUpdate, RealDevicesAndASimulationShareNoData) {
  const HostConfig simulated{.directory = host_directory, .nodes = {{Role::store, 0}}};
  HostConfig real = simulated;
  real.nodes.push_back({Role::devices, 0});
  match_data_to_nodes(simulated);
  EXPECT_INPUT_ERROR(match_data_to_nodes(real), "is from a simulated plant");
  EXPECT_NO_THROW(match_data_to_nodes(simulated));

  fs::remove_all(real.get_data_root());
  fs::create_directories(real.get_data_directory({Role::devices, 0}));
  EXPECT_INPUT_ERROR(match_data_to_nodes(simulated), "is from real devices");
  EXPECT_NO_THROW(match_data_to_nodes(real));

  // An earlier release wrote no marker.
  fs::create_directories(real.get_data_directory({Role::plant, 0}));
  EXPECT_INPUT_ERROR(match_data_to_nodes(real), "is from a simulated plant");
}

TEST_F(StoppedHostUpdate, SimulatedDataIsRefusedWithoutAMarkerOrThePlantsDirectory) {
  const HostConfig real{.directory = host_directory,
                        .nodes = {{Role::store, 0}, {Role::devices, 0}}};
  MemberDisk(real.get_data_directory({Role::store, 0})).set_content(DiskContent::replica);
  EXPECT_INPUT_ERROR(match_data_to_nodes(real), "is from a simulated plant");

  fs::remove_all(real.get_data_root());
  fs::create_directories(real.get_data_directory({Role::relay, 0}));
  write_file(real.get_data_directory({Role::relay, 0}) / "relay.db", "armed");
  EXPECT_INPUT_ERROR(match_data_to_nodes(real), "is from a simulated plant");
  fs::create_directories(real.get_data_directory({Role::devices, 0}));
  EXPECT_NO_THROW(match_data_to_nodes(real));
}

TEST_F(StoppedHostUpdate, NewDeploymentThatIsCopiedOverUnmarkedSimulatedDataIsRefused) {
  write_deployment(
      load_deployment(ZOMARA_SOURCE_DIRECTORY "/examples/small-island/deployment.toml"),
      directory / "real");
  write_file(host_directory / "data/relay-0/relay.db", "opening");
  fs::copy(directory / "real/harbour", host_directory,
           fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  EXPECT_INPUT_ERROR(match_data_to_nodes(load_host_config(host_directory)),
                     "is from a simulated plant");
  EXPECT_NO_THROW(match_data_to_nodes(load_host_config(directory / "real/harbour")));
}

TEST_F(StoppedHostUpdate, RealHostStartsWithARestoredBackupAndAfterLosingItsGatewayData) {
  const HostConfig real{.directory = host_directory,
                        .nodes = {{Role::store, 0}, {Role::devices, 0}}};
  fs::create_directories(real.get_data_directory({Role::relay, 0}));
  MemberDisk disk(real.get_data_directory({Role::store, 0}));
  disk.set_content(DiskContent::restored);
  EXPECT_NO_THROW(match_data_to_nodes(real));
  disk.set_content(DiskContent::replica);
  EXPECT_NO_THROW(match_data_to_nodes(real));
}

TEST_F(StoppedHostUpdate, RenewalFromThePreviousOutputKeepsRelaysOnTheirHost) {
  edit_file("island.toml", R"(["coordinator"])", R"(["coordinator", "relay"])");
  const Deployment renewed =
      load_renewed_deployment(directory / "island.toml", load_written_deployment(directory / "1"));
  EXPECT_EQ(std::ranges::count(renewed.find_host("field")->nodes, Role::relay, &NodeId::role), 3);
}

TEST_F(StoppedHostUpdate, SupervisionStartsWhileTheOutputIsFull) {
  fs::remove_all(host_directory / "nodes");  // Each node exits before it opens a socket.
  const fs::path liveness_file =
      load_host_config(host_directory).runtime_directory / "supervisor-liveness";
  std::array<int, 2> ends{};
  ASSERT_EQ(::pipe2(ends.data(), O_CLOEXEC), 0);
  const FileDescriptor reader(ends[0]);
  const FileDescriptor writer(ends[1]);
  const std::string filler(::fcntl(writer.get(), F_GETPIPE_SZ), 'x');
  ASSERT_EQ(::write(writer.get(), filler.data(), filler.size()), filler.size());
  const ChildProcess supervisor(
      {ZOMARA_BINARY_DIRECTORY "/zomara", "up", "--config", host_directory},
      {.output_descriptor = writer.get()});
  for (int count = 0; count < 3'000 && !fs::exists(liveness_file); ++count) {
    supervisor.wait_for_exit(std::chrono::steady_clock::now() + 20ms);
  }
  EXPECT_TRUE(fs::exists(liveness_file));
  supervisor.request_stop();
  supervisor.wait_for_exit(std::chrono::steady_clock::now() + 30s);
}

TEST_F(StoppedHostUpdate, RevisionMovesAtMostOneConcentrator) {
  const auto move_concentrator = [&] {
    edit_file("island.toml", R"(["concentrator", )", "[");
    edit_file("island.toml", R"(["coordinator")", R"(["coordinator", "concentrator")");
  };
  move_concentrator();
  write_revision();
  move_concentrator();
  move_concentrator();
  EXPECT_INPUT_ERROR(write_revision(), "move only one in each revision");
}

TEST_F(StoppedHostUpdate, RevisionMovesAtMostOneCoordinator) {
  edit_file("island.toml", R"(, "coordinator", "coordinator"])", "]");
  edit_file("island.toml", R"("relay"])", R"("relay", "coordinator", "coordinator"])");
  EXPECT_INPUT_ERROR(write_revision(), "2 coordinators change their host");
}

TEST_F(StoppedHostUpdate, ServerHostSkipsNoRevisionThatMovesAServer) {
  for (int count = 0; count < 2; ++count) {
    edit_file("island.toml", R"(, "coordinator"])", "]");
    edit_file("island.toml", R"(["concentrator")", R"(["concentrator", "coordinator")");
    write_revision();
  }
  EXPECT_INPUT_ERROR(apply_revision("3/field"), "several coordinators have moved");
  EXPECT_TRUE(apply_revision("2/field"));
  EXPECT_TRUE(apply_revision("3/field"));
}

TEST_F(StoppedHostUpdate, UpgradeFromTheFirstReleaseReplacesTheKeysOfItsNodes) {
  for (const char* path : {"1/spare", "1/centre", "1/field", "host"}) {
    edit_file(fs::path(path) / "host.toml", "revision = 1\n", "");
    fs::permissions(directory / path / "host.toml", fs::perms::owner_read | fs::perms::owner_write);
  }
  const auto get_key = [&] {
    return load_node_identity(host_directory / "nodes/relay-0.toml").self.public_key;
  };
  const PublicKey first_key = get_key();
  write_revision();
  EXPECT_TRUE(apply_revision("2/field"));
  EXPECT_NE(get_key(), first_key);
  EXPECT_EQ(read_file(directory / "2/client/ana.toml"), read_file(directory / "1/client/ana.toml"));
}

TEST_F(StoppedHostUpdate, StartRemovesTheSharedMemoryOfAnotherRelease) {
  const HostConfig host = load_host_config(host_directory);
  fs::create_directory(host.runtime_directory);
  fs::permissions(host.runtime_directory, fs::perms::owner_all);
  write_file(host.runtime_directory / "process-bus", "\1");
  const HostDirectories supervisor_lock(host);
  EXPECT_NO_THROW(map_bus_layout(host.runtime_directory));
}

}  // namespace
}  // namespace zomara
