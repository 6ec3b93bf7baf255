#pragma once

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "common/input/files.hpp"
#include "common/input/grid_files.hpp"
#include "ops/deployment/deployment_writer.hpp"
#include "ops/deployment/revision.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {

/// Writes revisions of the small island. The addresses are for documentation (RFC 5737), and no
/// test that uses them opens a socket.
class RevisionFixture : public testing::Test {
 protected:
  RevisionFixture() {
    copy_grid_files(ZOMARA_SOURCE_DIRECTORY "/examples/small-island", directory / "grid");
    write_feeders("");
    write_file(directory / "island.toml", R"(grid = "grid"
account = [{ name = "ana", role = "operator" }, { name = "ben", role = "viewer" }]
[[host]]
name = "spare"
address = "192.0.2.3"
roles = ["coordinator"]
[[host]]
name = "centre"
address = "192.0.2.1"
roles = ["plant", "store", "store", "store", "coordinator", "coordinator"]
[[host]]
name = "field"
address = "192.0.2.2"
roles = ["concentrator", "concentrator", "concentrator", "relay"]
)");
    write_deployment(load_deployment(directory / "island.toml"), directory / "1");
  }

  std::string get_substation(std::size_t index) const {
    return load_grid(ZOMARA_SOURCE_DIRECTORY "/examples/small-island").buses.at(index).name;
  }

  void write_feeders(const std::string& further_rows) const {
    write_file(
        directory / "grid/feeders.csv",
        fmt::format(
            "feeder,substation,peak_mw,customers,tariff,continuity_price,sheddable,retired\n"
            "A,{0},5,1,home,1,true,false\nB,{0},5,1,home,2,true,\nC,{1},5,1,home,3,true,\n{2}",
            get_substation(0), get_substation(1), further_rows));
  }

  void edit_file(const std::string& name, const std::string& original,
                 const std::string& replacement) const {
    std::string text = read_file(directory / name);
    write_file(directory / name, text.replace(text.find(original), original.size(), replacement));
  }

  void write_revision(bool rotates_keys = false) {
    const std::filesystem::path previous_directory = directory / std::to_string(revision);
    const Deployment previous = load_written_deployment(previous_directory);
    const Deployment deployment = load_deployment(directory / "island.toml", previous);
    check_online_change(previous, deployment);
    DeploymentSecrets secrets = load_secrets(previous, previous_directory);
    if (rotates_keys) {
      secrets.advance_rotation();
    }
    write_deployment(deployment, directory / std::to_string(revision + 1), DeploymentData::omit,
                     secrets);
    ++revision;
  }

  TemporaryDirectory directory;
  int revision = 1;
};

}  // namespace zomara
