#pragma once

#include <functional>
#include <optional>

#include "common/core/random.hpp"
#include "sim/study/node_condition.hpp"
#include "sim/study/scheduler.hpp"
#include "store/interface/memory_store.hpp"

namespace zomara {

/// The store as one linearizable service that is unavailable during an election or without a
/// majority.
class VirtualStore {
 public:
  using ResponseHandler = std::function<void(StoreResponse)>;

  VirtualStore(Scheduler& scheduler, Random& random, std::uint32_t member_count)
      : scheduler_(scheduler), random_(random), members_(member_count) {}

  /// Calls `respond` once, within `store_timeout`. `client` must outlive the request.
  void submit_request(const NodeCondition& client, StoreRequest request, ResponseHandler respond);

  void apply_action(const ControlNode& action);
  void snapshot_disk() { snapshot_ = data_; }

  std::optional<std::uint32_t> get_leader() const { return leader_; }
  const MemoryStore& get_data() const { return data_; }

 private:
  struct Member {
    NodeCondition condition;
    bool is_voter = true;                  ///< False from a crash until the member has caught up.
    RestartDisk disk = RestartDisk::keep;  ///< What it has lost since it last was a voter.
    GridTime rejoin_time;

    bool is_reachable() const { return condition.is_running() && condition.is_connected(); }
  };

  void execute_request(const NodeCondition& client, const StoreRequest& request, GridTime deadline,
                       const ResponseHandler& respond);
  void update_cluster();
  void rejoin_members();
  void update_leader();

  Scheduler& scheduler_;
  Random& random_;
  std::vector<Member> members_;
  std::optional<std::uint32_t> leader_ = 0;
  std::optional<GridTime> election_end_;
  MemoryStore data_;
  MemoryStore snapshot_;
};

}  // namespace zomara
