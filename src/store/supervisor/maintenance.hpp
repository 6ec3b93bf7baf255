#pragma once

#include <cstdint>
#include <filesystem>
#include <set>
#include <string>

#include "common/config/node_config.hpp"
#include "store/supervisor/membership_rules.hpp"

namespace zomara {

// An operator's commands. `config` is that of a store member. Each throws `InputError` on failure.

struct StoreHealth {
  bool is_serving = false;
  bool is_redundant = false;  ///< Every member serves, and none may be in a crash loop.
  std::string description;    ///< A line for each member.
};

StoreHealth assess_store_health(const ClusterView& view);
StoreHealth query_store_health(const NodeConfig& config);

/// Saves a snapshot of the running store that holds every write confirmed before the call.
void back_up_store(const NodeConfig& config, const std::filesystem::path& backup_path);

/// Replaces this member's data with the backup. At the next start it replaces the data of all other
/// members too. Refused while any member's supervisor answers. With real devices, a backup that
/// does not record its source needs `is_from_real_devices`.
void restore_store(const NodeConfig& config, const std::filesystem::path& backup_path,
                   bool is_from_real_devices = false);

/// Lets a cold start proceed without `lost_members`, and waits until there is a leader. Confirmed
/// writes may be lost if they are a majority, which needs `accepts_data_loss`.
void start_store_without(const NodeConfig& config, const std::set<std::uint32_t>& lost_members,
                         bool accepts_data_loss);

/// Waits until a majority serves, after `start_store_without`. Returns false at once if the members
/// that answer or are not in `lost_members` are no majority.
bool wait_for_serving_majority(const NodeConfig& config,
                               const std::set<std::uint32_t>& lost_members,
                               Duration timeout = std::chrono::minutes(2));

}  // namespace zomara
