#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "common/core/grid.hpp"
#include "common/core/options.hpp"
#include "common/protocol/account.hpp"

namespace zomara {

inline constexpr std::uint16_t default_first_port = 7400;

struct HostPlan {
  std::string name;
  std::string address;
  std::string dns_name;  ///< Empty if the deployment file gives the address itself.
  /// The supervisor's port. The nodes' ports follow it, in the order of `nodes`.
  std::uint16_t first_port = default_first_port;
  std::vector<NodeId> nodes;

  std::size_t count_ports() const;
};

struct AccountPlan {
  std::string name;
  Access role = Access::viewer;
};

/// Fault injection operates the deployment as this account.
inline constexpr const char* default_operator_name = "operator";

/// Which node runs where: the content of a deployment file.
struct Deployment {
  std::filesystem::path grid_directory;  ///< Empty for the built-in grid.
  std::size_t relay_count = 0;
  std::shared_ptr<const Grid> grid;
  SystemOptions options;
  std::string dispatch;   ///< The simulated plant's.
  std::string point_map;  ///< The text of the file. Empty with a simulated plant.
  bool has_fault_injection = false;
  bool is_testbed = false;
  bool is_temporary = false;
  std::vector<HostPlan> hosts;
  std::vector<AccountPlan> accounts = {{default_operator_name, Access::operator_role},
                                       {"viewer", Access::viewer}};

  std::uint32_t count_nodes(Role role) const;
};

std::uint16_t get_port_count(Role role);

/// Throws `InputError` with the file, line and cause.
Deployment load_deployment(const std::filesystem::path& path);

}  // namespace zomara
