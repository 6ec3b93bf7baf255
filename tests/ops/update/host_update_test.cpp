#include "ops/update/host_update.hpp"

#include "ops/deployment/deployment_fixture.hpp"
#include "ops/supervisor/host_directories.hpp"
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
  edit_file("grid/feeders.csv", "true,false", "true,true");
  write_revision();
  EXPECT_TRUE(apply_revision("2/field"));
  EXPECT_TRUE(apply_revision("2/field"));
  EXPECT_EQ(load_host_config(host_directory).revision, 2);
  EXPECT_FALSE(fs::exists(host_directory / "nodes/relay-0.toml"));
  EXPECT_EQ(read_file(host_directory / "data/relay-0/log"), "opening");
  EXPECT_INPUT_ERROR(apply_revision("1/field"), "revision 1 is older");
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

}  // namespace
}  // namespace zomara
