#pragma once

#include <filesystem>
#include <set>

#include "common/config/node_config.hpp"

// Marker files in a host's runtime directory, about its sample clock. That clock cannot step back,
// so only a restart of all the host's nodes corrects a large error.

namespace zomara {

/// A gateway's shared memory, which `reset_clock` removes because the sample clock dates it.
inline constexpr const char* forwarded_commands_file_name = "devices-commands";

/// Records whether another host shares the sample clock. A receiver drops a message whose time is
/// 2 s from its own, so any message from another host proves that.
class ClockAgreement {
 public:
  /// A deployment of one host is in agreement from the start.
  explicit ClockAgreement(const NodeConfig& config);

  /// Call it with the `sender` of each accepted message.
  void add_sender(NodeId sender);

  /// True once any node of the host has recorded an agreement.
  bool is_recorded() const;

 private:
  void record_agreement();

  std::filesystem::path path_;
  std::set<NodeId> local_nodes_;
  bool has_recorded_ = false;
};

/// What a coordinator may do before `ClockAgreement::is_recorded`.
struct UnsharedClockPermissions {
  bool may_lead = true;
  bool may_plan_tables = true;
};

/// Withholds only what would need another host anyway. A simulated plant sets every host's clock.
UnsharedClockPermissions get_unshared_clock_permissions(const NodeConfig& config);

/// Asks the host's supervisor to stop its nodes, call `reset_clock`, and start them.
void request_clock_reset(const std::filesystem::path& runtime_directory);
bool is_clock_reset_requested(const std::filesystem::path& runtime_directory);

/// Removes the sample clock, the shared memory that it dates, and the request. No node may run.
void reset_clock(const std::filesystem::path& runtime_directory);

}  // namespace zomara
