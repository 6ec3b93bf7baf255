#include "common/runtime/clock_status.hpp"

#include <algorithm>
#include <fstream>

namespace zomara {
namespace {

constexpr const char* agreement_file_name = "clock-agreement";
constexpr const char* request_file_name = "clock-reset-request";

bool create_marker(const std::filesystem::path& path) { return std::ofstream(path).is_open(); }

bool has_marker(const std::filesystem::path& path) {
  std::error_code ignored_error;
  return std::filesystem::exists(path, ignored_error);
}

}  // namespace

ClockAgreement::ClockAgreement(const NodeConfig& config)
    : path_(config.runtime_directory / agreement_file_name) {
  for (const Peer& peer : config.peers) {
    if (peer.host_index == config.self.host_index) {
      local_nodes_.insert(peer.id);
    }
  }
  if (local_nodes_.size() == config.peers.size() || has_marker(path_)) {
    record_agreement();
  }
}

void ClockAgreement::add_sender(NodeId sender) {
  // `local_nodes_` lacks the relays that were added since the start.
  const bool is_server = sender.role == Role::devices || sender.role == Role::coordinator ||
                         sender.role == Role::concentrator;
  if (!has_recorded_ && is_server && !local_nodes_.contains(sender)) {
    record_agreement();
  }
}

bool ClockAgreement::is_recorded() const { return has_recorded_ || has_marker(path_); }

void ClockAgreement::record_agreement() { has_recorded_ = create_marker(path_); }

UnsharedClockPermissions get_unshared_clock_permissions(const NodeConfig& config) {
  const auto count_local_nodes = [&](Role role) {
    return std::ranges::count_if(config.peers, [&](const Peer& peer) {
      return peer.id.role == role && peer.host_index == config.self.host_index;
    });
  };
  if (count_local_nodes(Role::devices) == 0) {
    return {};
  }
  const auto member_count = std::ranges::count_if(
      config.peers, [](const Peer& peer) { return peer.id.role == Role::store; });
  return {.may_lead = 2 * count_local_nodes(Role::store) > member_count,
          .may_plan_tables = count_local_nodes(Role::relay) > 0};
}

void request_clock_reset(const std::filesystem::path& runtime_directory) {
  create_marker(runtime_directory / request_file_name);
}

bool is_clock_reset_requested(const std::filesystem::path& runtime_directory) {
  return has_marker(runtime_directory / request_file_name);
}

void reset_clock(const std::filesystem::path& runtime_directory) {
  std::error_code ignored_error;  // The nodes must start again in any case.
  for (const auto& entry : std::filesystem::directory_iterator(runtime_directory, ignored_error)) {
    const std::string name = entry.path().filename();
    if (name == "process-bus" || name.starts_with("unit-bus") ||
        name.starts_with("relay-queues-") || name.starts_with("station-bus-") ||
        name == agreement_file_name || name == forwarded_commands_file_name) {
      std::filesystem::remove(entry, ignored_error);
    }
  }
  std::filesystem::remove(runtime_directory / request_file_name, ignored_error);
}

}  // namespace zomara
