#pragma once

#include <cstdint>
#include <memory>

#include "common/config/node_config.hpp"
#include "store/etcd/member_disk.hpp"
#include "store/etcd/rpc_client.hpp"
#include "store/supervisor/supervisor.pb.h"

namespace zomara {

inline constexpr RpcMethod<MemberQuery, MemberStatus> member_status_method{
    "/zomara.StoreSupervisor/GetStatus"};

/// The timeout of a status call, to a supervisor or to etcd.
inline constexpr Duration member_status_timeout = 500ms;

/// Answers `member_status_method` on `supervisor_socket`, over mutual TLS. Thread-safe.
class StatusServer {
 public:
  /// The phase is `STARTING` at first. Throws `InputError` if the server cannot start.
  explicit StatusServer(const NodeConfig& config);
  ~StatusServer();

  void set_status(const MemberStatus& status);

  /// Enters `STARTING`. The term stays, and is at least `min_term`.
  void set_starting(std::uint64_t min_term = 0);

  /// Sets the fields that every phase takes from the disk.
  void set_disk_state(const DiskState& state);

  /// Returns the query in which an operator has declared members lost in the last few seconds, or
  /// an empty one.
  MemberQuery get_declaration() const;

  /// Returns true if a member has asked for a verification of the data since the last call.
  bool take_verification_request();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace zomara
