#pragma once

#include <memory>
#include <optional>

#include "common/protocol/message.pb.h"
#include "relay/decision/fixed_stages.hpp"
#include "relay/decision/timing.hpp"

namespace zomara {

struct ProtectionSettings {
  FeederId feeder{};
  std::uint32_t breaker_index = 0;
  bool is_sheddable = true;
  std::optional<FixedStage> fixed_stage;
  SystemOptions options;
};

struct TripDecision {
  BreakerCommand command;             ///< Complete, with its expiry.
  std::optional<double> estimate_mw;  ///< Absent for a fixed stage, as is `onset`.
  std::optional<GridTime> onset;
  wire::TripReason reason;  ///< Logged with the opening, unless its rule is `RULE_UNKNOWN`.
};

/// The caller sends `signal` to both of the relay's concentrators, then sends `trip`, and then
/// clears both. In that order, a crash cannot open a breaker without telling the lower ranks.
struct ProtectionOutput {
  std::shared_ptr<const wire::Message> signal;
  std::optional<TripDecision> trip;
};

/// The state that every scheme shares: the relay's breaker, its last command and its continuity.
class TripControl {
 public:
  explicit TripControl(const ProtectionSettings& settings);

  void handle_sample(GridTime now, const Sample& sample);

  /// Whether an incident with these onsets may open the breaker. It is commanded at most once in an
  /// incident, and never for a loss that the relay did not see, so no late cut is added.
  bool may_trip_adaptively(GridTime onset, GridTime last_onset) const;
  /// Whether a notice may open the breaker. Other relays count on a follower, so it need not have
  /// seen the loss at `last_onset`, if it has run for long enough to see a fall of frequency.
  bool may_follow(GridTime last_onset) const;
  bool may_trip_on_stage(GridTime now) const;

  TripDecision& command_trip(GridTime now, TripMode mode, TableVersion version,
                             ProtectionOutput& output);

  void record_operator_opening(GridTime now);

  GridTime get_sample_time() const { return sample_time_; }
  GridTime get_command_time() const { return command_time_; }
  /// When the relay last started or woke.
  GridTime get_start_time() const { return start_time_; }
  /// Whether it has run so late since `time` that other relays may be replacing its load.
  bool has_run_late_since(GridTime time) const { return late_time_ >= time; }
  bool has_current_sample(GridTime now) const;

  bool is_open() const { return breaker_.is_open; }
  /// Whether the breaker has been commanded and can still be expected to open.
  bool is_opening() const;
  /// Whether an operator's order has opened the breaker, or can still be expected to.
  bool is_switched() const { return switch_time_ != distant_past; }

 private:
  FeederId feeder_;
  std::uint32_t breaker_index_;
  bool is_sheddable_;
  BreakerState breaker_;
  GridTime sample_time_ = distant_past;
  GridTime first_sample_time_ = distant_past;
  GridTime start_time_ = distant_past;
  GridTime late_time_ = distant_past;
  GridTime command_time_ = distant_past;
  GridTime switch_time_ = distant_past;
};

}  // namespace zomara
