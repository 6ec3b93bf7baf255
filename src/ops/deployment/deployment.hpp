#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "common/config/oidc_config.hpp"
#include "common/config/webhook_config.hpp"
#include "common/core/grid.hpp"
#include "common/core/options.hpp"
#include "common/protocol/account.hpp"
#include "ops/deployment/iec104_plan.hpp"

namespace zomara {

/// Names the client file with no token, for those who sign in with the provider.
inline constexpr const char* oidc_client_name = "oidc";

inline constexpr std::uint16_t default_first_port = 7400;

struct HostPlan {
  std::string name;
  std::string address;
  std::string dns_name;  ///< Empty if the deployment file gives the address itself.
  /// The supervisor's port.
  std::uint16_t first_port = default_first_port;
  std::vector<NodeId> nodes;
  std::uint32_t index = 0;  ///< `Peer::host_index`. It stays the same when other hosts are removed.
  std::map<NodeId, std::uint16_t> kept_ports;  ///< From the previous revision.
  std::string goose_configuration;  ///< The text of its file. Empty if the host uses no GOOSE.

  /// Returns each node's first port. New nodes take the free ports above `first_port`, in order.
  std::map<NodeId, std::size_t> assign_ports() const;
  std::size_t count_ports() const;

  bool has_role(Role role) const;
  bool needs_samples() const { return has_role(Role::relay) || has_role(Role::meter); }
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
  std::string dispatch;        ///< The simulated plant's.
  std::string point_map;       ///< The text of the file. Empty with a simulated plant.
  std::string unit_point_map;  ///< The text of the file, if there is one.
  bool has_fault_injection = false;
  bool is_testbed = false;
  bool is_temporary = false;
  std::vector<HostPlan> hosts;
  std::vector<AccountPlan> accounts = {{default_operator_name, Access::operator_role},
                                       {"viewer", Access::viewer}};
  std::optional<Iec104Plan> iec104;
  std::optional<WebhookConfig> webhook;
  std::optional<OidcConfig> oidc;

  std::uint32_t count_nodes(Role role) const;
  const HostPlan* find_host(std::string_view name) const;
};

std::uint16_t get_port_count(Role role);

/// Throws `InputError` with the file, line and cause. Nodes of `previous` keep their hosts,
/// indexes and ports, unless the file moves them.
Deployment load_deployment(const std::filesystem::path& path, const Deployment& previous = {});

}  // namespace zomara
