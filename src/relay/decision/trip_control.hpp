#pragma once

#include <optional>
#include <vector>

#include "common/core/options.hpp"
#include "common/core/process_bus.hpp"
#include "common/protocol/field.pb.h"
#include "relay/decision/fixed_stages.hpp"

namespace zomara {

struct ProtectionSettings {
  FeederId feeder{};
  std::uint32_t breaker_index = 0;
  bool is_sheddable = true;
  std::optional<FixedStage> fixed_stage;
  SystemOptions options;
  std::vector<FeederId> substation_feeders;  ///< In breaker order.
};

struct TripDecision {
  BreakerCommand command;             ///< Complete, with its expiry.
  std::optional<double> estimate_mw;  ///< Absent for a fixed stage, as is `onset`.
  std::optional<GridTime> onset;
  wire::TripReason reason;
};

/// The state that every scheme shares: the relay's breaker and its last command.
class TripControl {
 public:
  /// A pause can fall between a decision and its command. A later command would break the order.
  static constexpr Duration command_lifetime = 80ms;

  explicit TripControl(const ProtectionSettings& settings);

  void handle_sample(const Sample& sample);

  /// False for a few seconds after a command, so that other feeders can replace a stuck breaker.
  bool may_trip_adaptively() const;
  bool may_trip_on_stage() const;

  TripDecision command_trip(GridTime now, TripMode mode, TableVersion version);

  /// Call it for each round. A breaker that has ignored its command is not tried again in the
  /// incident, because late rounds would spend their remaining time on it. A later `onset` does not
  /// extend the incident, since its step may be load.
  void defer_retry(GridTime onset);

  void record_operator_opening(GridTime now);

  bool is_open() const { return breaker_.is_open; }

  /// Whether the breaker has been commanded and can still be expected to open.
  bool is_opening() const;

  /// Whether an operator's order has opened the breaker, or can still be expected to.
  bool is_switched() const { return switch_time_.has_value(); }

 private:
  bool is_retry_due() const;

  FeederId feeder_;
  std::uint32_t breaker_index_;
  bool is_sheddable_;
  Duration opening_timeout_;
  BreakerState breaker_;
  GridTime sample_time_;
  GridTime command_time_;
  GridTime deferred_retry_time_;
  GridTime incident_end_time_;
  std::optional<GridTime> open_time_;  ///< The newest open sample since the newest command.
  bool is_result_unread_ = false;      ///< The breaker became unknown while it was opening.
  /// No sample arrived in the command's lifetime, as in a gateway's failover, so a breaker that has
  /// stayed closed is not known to be stuck.
  bool may_be_undelivered_ = false;
  std::optional<GridTime> switch_time_;
};

}  // namespace zomara
