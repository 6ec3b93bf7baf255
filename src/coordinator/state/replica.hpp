#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "coordinator/state/store_mirror.hpp"

namespace zomara {

/// The leader writes at least this often. Tables normally do it, so an idle store gets no other
/// write.
inline constexpr Duration heartbeat_period = 900ms;

/// After it submits a write that commits, a leader is the only one for this long, because a
/// follower campaigns only after it has seen the same head for `election_timeout`, or after the
/// leader has exited.
inline constexpr Duration lease_duration = 1200ms;
inline constexpr Duration election_timeout = 1300ms;

struct ReplicaCounters {
  std::uint64_t elections_won = 0;
  std::uint64_t unavailable_requests = 0;
  std::uint64_t commits = 0;
  Duration commit_duration{};  ///< The sum over all commits.
};

enum class ReplicaEvent : std::uint8_t { none, elected, committed, deposed };

/// One coordinator's copy of the store, and the election of the one that writes.
///
/// Every write is a compare-and-swap of the head, and one is in flight at a time. A write with an
/// unknown outcome is repeated unchanged until the head shows whether it applied. Safety needs no
/// clock; the lease only bounds when a leader may still sign.
class Replica {
 public:
  Replica(const Grid& grid, std::uint32_t index, BootId boot_id)
      : mirror_(grid), index_(index), boot_id_(boot_id) {}

  /// Polls, campaigns or repeats a write. A leader writes nothing while it is not eligible, and
  /// steps down if that lasts for `lease_duration`.
  ReplicaEvent advance_protocol(Now now, bool is_eligible, std::vector<StoreRequest>& requests);
  ReplicaEvent handle_response(Now now, const StoreResponse& response);
  /// The process of coordinator `index` has exited, so a lease that it held needs no wait.
  void handle_peer_exit(std::uint32_t index);

  /// If this node leads, its next write commits `cursor`, unless the stored one is later.
  void propose_event_cursor(const wire::EventCursor& cursor);

  bool can_write() const { return is_leading_ && !write_ && !ineligible_since_; }
  bool is_heartbeat_due(Now now) const { return now.monotonic - lease_start_ >= heartbeat_period; }
  /// Requires `can_write()`. The write ends in `committed` or, with an unknown outcome, `deposed`.
  void submit_write(Now now, WriteBatch batch, std::vector<StoreRequest>& requests);

  bool has_lease(Now now) const {
    return is_leading_ && now.monotonic - lease_start_ < lease_duration;
  }
  /// True while its writes commit, even if each takes longer than the lease.
  bool is_committing(Now now) const {
    return has_lease(now) || (is_leading_ && available_since_ &&
                              now.monotonic - head_change_time_ < max_store_timeout);
  }
  /// The latest time at which the last committed write can have applied.
  GridTime get_commit_time() const { return commit_time_; }
  /// How long the last committed write took, up to `lease_duration`.
  Duration get_commit_latency() const { return commit_latency_; }
  bool is_synchronized(Now now) const;
  /// The state includes every write that was committed before this time.
  MonotonicTime get_synchronized_time(Now now) const {
    return has_lease(now) ? now.monotonic : synchronized_time_.value_or(MonotonicTime::min());
  }
  /// True if it has been synchronized at any time since it started.
  bool is_loaded() const { return synchronized_time_.has_value(); }
  std::optional<std::uint32_t> get_leader_index(Now now) const;
  const ReplicaCounters& get_counters() const { return counters_; }

  const StoreMirror& get_mirror() const { return mirror_; }
  const CommittedState& get_state() const { return mirror_.get_state(); }
  CommittedState& get_state() { return mirror_.get_state(); }

 private:
  bool has_leader_exited() const { return exited_boot_id_ == mirror_.get_head().leader_boot_id(); }
  bool should_campaign(Now now) const;
  void send_request(Now now, StoreRequest request, std::vector<StoreRequest>& requests);
  void apply_read(Now now, const StoreResponse& response);
  ReplicaEvent resolve_write(Now now, const PreparedWrite& write, const StoreResponse& response);

  StoreMirror mirror_;
  std::uint32_t index_;
  BootId boot_id_;

  bool is_leading_ = false;
  std::optional<MonotonicTime> ineligible_since_;
  MonotonicTime lease_start_;
  google::protobuf::RepeatedPtrField<wire::EventCursor> proposed_cursors_;
  std::optional<PreparedWrite> write_;
  MonotonicTime write_submit_time_;
  GridTime commit_time_;
  Duration commit_latency_{};

  std::uint64_t request_id_ = 0;
  bool is_request_pending_ = false;
  MonotonicTime request_time_;
  /// It grows while the store is slow, because no attempt would succeed in a fixed, shorter time.
  Duration request_timeout_ = store_timeout;
  MonotonicTime next_request_time_ = MonotonicTime::min();

  MonotonicTime head_change_time_;
  std::optional<std::uint64_t> exited_boot_id_;
  std::optional<MonotonicTime> available_since_;
  std::optional<MonotonicTime> synchronized_time_;
  ReplicaCounters counters_;
};

}  // namespace zomara
