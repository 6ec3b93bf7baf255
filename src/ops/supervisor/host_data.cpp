#include "ops/supervisor/host_data.hpp"

#include <algorithm>
#include <regex>
#include <set>

#include <spdlog/spdlog.h>

#include "common/core/error.hpp"
#include "common/input/files.hpp"
#include "store/etcd/member_disk.hpp"

namespace zomara {
namespace {

namespace fs = std::filesystem;

struct DataMismatch {
  std::set<fs::path> missing_directories;
  std::set<fs::path> unused_directories;

  bool has_both() const { return !missing_directories.empty() && !unused_directories.empty(); }
};

DataMismatch find_mismatch(const HostConfig& host, Role role) {
  const std::regex name_pattern(fmt::format("{}-[0-9]+", to_string(role)));
  DataMismatch mismatch;
  std::error_code ignored_error;  // A host may start without a disk.
  for (const auto& entry : fs::directory_iterator(host.get_data_root(), ignored_error)) {
    if (std::regex_match(entry.path().filename().string(), name_pattern)) {
      mismatch.unused_directories.insert(entry.path());
    }
  }
  for (const NodeId node : host.nodes) {
    if (node.role == role &&
        mismatch.unused_directories.erase(host.get_data_directory(node)) == 0) {
      mismatch.missing_directories.insert(host.get_data_directory(node));
    }
  }
  return mismatch;
}

/// True if a relay or a store member has run on `host`. A restored backup does not count.
bool has_node_data(const HostConfig& host) {
  std::error_code ignored_error;  // A host may start without a disk.
  for (const auto& entry : fs::directory_iterator(host.get_data_root(), ignored_error)) {
    const std::string name = entry.path().filename();
    try {
      if (name.starts_with("store-")
              ? MemberDisk(entry.path()).get_content() == DiskContent::replica
              : name.starts_with("relay-") && !fs::is_empty(entry.path())) {
        return true;
      }
    } catch (const std::runtime_error& error) {
      spdlog::warn("{}", error.what());
    }
  }
  return false;
}

/// A simulation's arming must not reach real relays, nor its openings their log. Each host with
/// real devices has a gateway, and no other host has.
void check_data_origin(const HostConfig& host) {
  const auto has_path = [](const fs::path& path) {
    std::error_code ignored_error;  // A host may start without a disk.
    return fs::exists(path, ignored_error);
  };
  const fs::path simulated_marker_path = host.get_data_root() / "simulated";
  const fs::path real_marker_path = host.get_data_root() / "real";
  const fs::path gateway_directory = host.get_data_directory({Role::devices, 0});
  const bool has_devices = std::ranges::count(host.nodes, Role::devices, &NodeId::role) > 0;
  const bool is_real = has_path(real_marker_path) || has_path(gateway_directory);
  const bool is_simulated =
      has_path(simulated_marker_path) || has_path(host.get_data_directory({Role::plant, 0}));
  if (has_devices ? is_simulated : is_real) {
    throw InputError(
        "{}: this data is from {}, and the key points cannot be added or removed; write a new "
        "deployment without --renew, and run it from a new directory",
        host.get_data_root().string(), has_devices ? "a simulated plant" : "real devices");
  }
  // Release 0.2.0 wrote no marker, but created the directory of each node that it ran.
  if (has_devices && !is_real && has_node_data(host)) {
    throw InputError(
        "{} is missing, so the other nodes' data is from a simulated plant; write a new deployment "
        "without --renew, and run it from a new directory. If the data is from real devices, "
        "create that directory",
        gateway_directory.string());
  }
  try {
    if (const fs::path& path = has_devices ? real_marker_path : simulated_marker_path;
        !host.is_testbed && !fs::exists(path)) {
      fs::create_directories(host.get_data_root());
      write_durable_file(path, "");
    }
  } catch (const std::runtime_error& error) {
    spdlog::warn("{}", error.what());
  }
}

}  // namespace

void match_data_to_nodes(const HostConfig& host) {
  check_data_origin(host);
  // A later revision knew the previous hosts, so it moves only the relays that it was told to.
  if (const DataMismatch relays = find_mismatch(host, Role::relay);
      host.revision == 1 && relays.has_both()) {
    throw InputError(
        "{}: this relay's data is here, but these files give the host other relays; write them "
        "with `zomara init --renew --from PREVIOUS`",
        relays.unused_directories.begin()->string());
  }
  for (DataMismatch stores = find_mismatch(host, Role::store); stores.has_both();) {
    const fs::path source =
        stores.unused_directories.extract(stores.unused_directories.begin()).value();
    const fs::path target =
        stores.missing_directories.extract(stores.missing_directories.begin()).value();
    fs::rename(source, target);
    spdlog::warn("moved {} to {}, because the member has a new index", source.string(),
                 target.string());
  }
}

}  // namespace zomara
