#include "ops/deployment/local_host.hpp"

#include <arpa/inet.h>

#include "common/core/error.hpp"
#include "common/core/file_descriptor.hpp"
#include "common/protocol/keys.hpp"
#include "common/transport/routes.hpp"

namespace zomara {
namespace {

/// Linux gives ports from here on to outgoing connections.
constexpr std::size_t first_ephemeral_port = 32768;

bool can_bind(const std::string& address, std::uint16_t port, int socket_type) {
  const FileDescriptor socket(::socket(AF_INET, socket_type | SOCK_CLOEXEC, 0));
  const sockaddr_in endpoint{AF_INET, htons(port), {::inet_addr(address.c_str())}};
  return ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&endpoint), sizeof(endpoint)) == 0;
}

std::uint16_t find_free_ports(const std::string& address, std::size_t port_count) {
  std::size_t first_port = default_first_port;
  for (std::size_t port = first_port; port < first_ephemeral_port; ++port) {
    if (!can_bind(address, port, SOCK_DGRAM) || !can_bind(address, port, SOCK_STREAM)) {
      first_port = port + 1;
    } else if (port + 1 - first_port == port_count) {
      return static_cast<std::uint16_t>(first_port);
    }
  }
  throw InputError("{} has no {} consecutive free ports from {} to {}; use several hosts", address,
                   port_count, default_first_port, first_ephemeral_port - 1);
}

}  // namespace

HostPlan plan_local_host(const std::string& address, const Grid& grid, const ServerCounts& counts,
                         const SystemOptions& options) {
  HostPlan host{.name = std::string(local_host_name), .address = address};
  const auto add_nodes = [&](Role role, std::size_t count) {
    for (std::uint32_t index = 0; index < count; ++index) {
      host.nodes.push_back({role, index});
    }
  };
  add_nodes(Role::coordinator, counts.coordinator_count);
  add_nodes(Role::concentrator, counts.concentrator_count);
  add_nodes(Role::store, counts.store_count);
  add_nodes(Role::plant, 1);
  add_nodes(Role::relay, grid.feeders.size());
  add_nodes(Role::bus, lane_count);
  add_nodes(Role::meter, options.unit_meters ? grid.units.size() : 0);
  host.first_port = find_free_ports(address, host.count_ports());
  return host;
}

std::string draw_loopback_address() {
  const KeySeed bytes = generate_key_seed();
  return fmt::format("127.{}.{}.{}", 1 + bytes[0] % 254, bytes[1], 1 + bytes[2] % 254);
}

}  // namespace zomara
