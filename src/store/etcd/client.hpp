#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>

#include "common/config/node_config.hpp"
#include "store/etcd/member_selection.hpp"
#include "store/interface/transaction.hpp"

namespace zomara {

/// Runs on the client's thread, or inside `send_request` if the request is dropped. It must not
/// block.
using StoreCallback = std::function<void(StoreResponse)>;

/// Sends transactions to the store members among `NodeConfig::peers`, over mutual TLS. It follows
/// the leader, and reconnects by itself. Every method is thread-safe.
class EtcdClient {
 public:
  /// Does not wait for a connection. Throws `InputError` if `config.tls` is empty or unreadable.
  explicit EtcdClient(const NodeConfig& config);

  /// Answers outstanding requests with `unavailable`. No callback runs afterward.
  ~EtcdClient();

  /// Calls `callback` exactly once, within `request.timeout`. A request is never sent twice.
  void send_request(const StoreRequest& request, StoreCallback callback);

  /// Returns the index of the member that leads now. Blocks for at most `store_timeout`, and for
  /// one round trip if the client is connected and a majority answers.
  std::optional<std::uint32_t> find_leader_index();

  /// Returns the members that vote and know a leader. Blocks for at most `store_timeout`.
  std::set<std::uint32_t> list_serving_members();
  std::size_t count_serving_members() { return list_serving_members().size(); }

  /// Returns each member's answer to its last probe, which is repeated every second. Never blocks.
  EtcdStatuses get_member_statuses() const;

  /// Returns how many requests were invalid or found the queue full.
  std::uint64_t get_dropped_count() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace zomara
