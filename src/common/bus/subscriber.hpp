#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "common/bus/wake_tree.hpp"
#include "common/config/node_config.hpp"
#include "common/core/trip_voter.hpp"

namespace zomara {

struct BusLayout;

/// Selects the relays with which a relay is woken.
struct WakeGroup {
  WakeClass wake_class = WakeClass::deferred;
  std::uint32_t rank = 0;
  std::uint32_t rank_count = 0;  ///< 0 without a table.

  bool operator==(const WakeGroup&) const = default;
};

/// A relay's end of the process bus. It never blocks.
class BusSubscriber {
 public:
  /// A relay that is further behind than this was paused, not descheduled: it skips to the newest.
  static constexpr int max_backlog_count = 13;

  explicit BusSubscriber(const NodeConfig& config);

  /// Returns the oldest unread sample. Its `breakers` are valid until the next call.
  std::optional<Sample> read_sample(GridTime now);

  void send_command(const BreakerCommand& command, bool is_sample_decision = false);

  /// Each of `commands` is for a breaker of the relay's substation.
  void send_backup_commands(std::span<const BackupCommand> commands);

  void reset_watchdog(GridTime now);

  /// When the relay of `feeder`, which is on this host, last called `reset_watchdog`.
  GridTime get_watchdog_time(FeederId feeder) const;

  /// Returns the futex on which the relay waits from now on. Its count changes with each sample.
  Futex& join_wake_group(const WakeGroup& group);

  /// Returns the futex mask with which the relay sleeps through the samples before `due_time`.
  std::uint32_t defer_samples(GridTime due_time);

  /// How long the oldest unread sample that was not deferred has waited on this host.
  Duration get_lag(MonotonicTime now) const;

  /// Adds this relay's lag to the host's moving average, and returns that. A relay that runs first
  /// cannot tell from its own lag that the host is overloaded.
  Duration update_host_lag(MonotonicTime now);

  GridTime get_last_read_time() const { return last_read_time_; }

 private:
  std::optional<Sample> read_sample_at(GridTime time);

  std::shared_ptr<BusLayout> layout_;
  WakeTree* wake_tree_;
  std::size_t group_index_ = 0;
  FeederId feeder_;
  std::vector<FeederId> substation_feeders_;
  std::vector<BreakerState> breakers_;
  GridTime last_read_time_;
  GridTime due_time_;
};

}  // namespace zomara
