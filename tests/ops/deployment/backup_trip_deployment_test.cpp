#include <gtest/gtest.h>

#include "common/config/node_config.hpp"
#include "common/input/files.hpp"
#include "ops/deployment/deployment.hpp"
#include "ops/deployment/deployment_writer.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

TEST(BackupTripDeployment, IsOffWithRealDevicesAndInANodesFileUnlessSet) {
  for (const bool is_set : {false, true}) {
    const TemporaryDirectory directory;
    std::filesystem::copy(ZOMARA_SOURCE_DIRECTORY "/examples/small-island", directory / "island");
    const std::filesystem::path path = directory / "island/deployment.toml";
    std::string text = read_file(path);
    constexpr std::string_view header = "[system]\n";
    write_file(
        path, text.insert(text.find(header) + header.size(), is_set ? "backup_trip = true\n" : ""));
    write_deployment(load_deployment(path), directory / "fleet");
    const std::filesystem::path node_path = directory / "fleet/harbour/nodes/relay-0.toml";
    EXPECT_EQ(load_node_config(node_path).options.backup_trip, is_set);
    EXPECT_EQ(read_file(node_path).find("backup_trip") != std::string::npos, is_set);
  }
}

}  // namespace
}  // namespace zomara
