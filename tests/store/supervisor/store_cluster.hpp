#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "common/http/server.hpp"
#include "common/process/child_process.hpp"
#include "common/transport/link_conditions.hpp"
#include "store/etcd/client.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {

/// Polls `is_done`. Throws `std::runtime_error`, which names `goal`, after 60 s.
void wait_until(const std::string& goal, const std::function<bool()>& is_done);

/// Sends `request` once and waits for the response.
StoreResponse send_and_wait(EtcdClient& client, const StoreRequest& request);

/// Bootstrapped zomara-store processes on a loopback address of their own, and a client.
class StoreCluster {
 public:
  static constexpr NodeId client_id{Role::coordinator, 0};

  /// Starts no member.
  explicit StoreCluster(std::uint32_t member_count = 3);

  std::uint32_t get_member_count() const { return configs_.size(); }
  const NodeConfig& get_config(std::uint32_t index) const { return configs_[index]; }
  EtcdClient& get_client() { return *client_; }
  const ChildProcess& get_process(std::uint32_t index) const { return *processes_[index]; }

  void start_member(std::uint32_t index);
  void kill_member(std::uint32_t index) { processes_[index].reset(); }

  /// Starts each member that does not run, and waits until all serve.
  void start_all_members();
  void kill_all_members();

  void set_isolation(NodeId node, Isolation isolation) { links_.set_isolation(node, isolation); }

  /// Copies the disk for `roll_back_disk`. A running member is paused meanwhile.
  void save_disk(std::uint32_t index);
  void roll_back_disk(std::uint32_t index);
  void empty_disk(std::uint32_t index);
  /// Gives each member the disk of the member of `source` with its index.
  void copy_disks(const StoreCluster& source);

  /// While the result exists, the etcd of member `index` exits at each start, as on a full disk.
  std::unique_ptr<HttpServer> occupy_peer_port(std::uint32_t index) const;

  std::uint32_t wait_for_leader();

  /// Repeats `request` until the store answers it.
  StoreResponse commit_request(const StoreRequest& request);

 private:
  std::filesystem::path get_path(const std::string& name, std::uint32_t index) const;

  TemporaryDirectory directory_;
  LinkConditionsWriter links_;
  std::vector<NodeConfig> configs_;
  std::deque<std::optional<ChildProcess>> processes_;
  std::optional<EtcdClient> client_;
};

}  // namespace zomara
