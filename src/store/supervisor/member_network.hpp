#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "common/config/node_config.hpp"

namespace zomara {

// Unix sockets in the supervisor's working directory. etcd takes the HOST:PORT of a unixs:// URL
// as a relative path.
inline constexpr const char* etcd_client_socket = "client:0";
inline constexpr const char* supervisor_socket = "supervisor";

/// The socket through which the local etcd reaches a member. etcd checks the member's certificate
/// against the HOST part, and every certificate names 127.0.0.1.
inline std::string get_member_socket(std::size_t member_index) {
  return "127.0.0.1:" + std::to_string(member_index);
}

/// Carries all of a store member's traffic between its TCP ports and local sockets, on its own
/// thread. TLS passes through unopened. It applies the node's link conditions.
class MemberNetwork {
 public:
  /// Throws `InputError` if a port cannot be bound.
  explicit MemberNetwork(const NodeConfig& config);
  ~MemberNetwork();

  /// The client port is closed at first. While it is closed, no byte passes in either direction.
  void set_client_port_open(bool is_open);

  /// Lets the local etcd reach only `member_index`, or every member if it is empty.
  void restrict_peers(std::optional<std::uint32_t> member_index);

 private:
  struct Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace zomara
