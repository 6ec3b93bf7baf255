#pragma once

#include <optional>

#include "common/core/process_bus.hpp"
#include "common/protocol/field.pb.h"
#include "relay/decision/trip_control.hpp"
#include "relay/log/disk.hpp"

namespace zomara {

/// Returns the fields of a log record that follow from `decision`.
wire::LogRecord describe_trip(GridTime command_time, const TripDecision& decision);

/// The process bus keeps a relay's last command after its process has ended. Adds that `command`,
/// if it is a trip, to the `contents` with which the next process starts. It is never written.
void add_inherited_trip(const BreakerCommand& command, DiskContents& contents);

/// Returns the record of the opening that the command of `add_inherited_trip` would have caused.
/// Without one, its operation count is 0.
wire::LogRecord read_inherited_trip(const DiskContents& contents);

/// Matches a relay's commands with the movements of its breaker. That gives each opening its
/// cause, and detects a stuck breaker.
class CommandTracker {
 public:
  /// A repeat of the outstanding command keeps the first one's time and details, and extends
  /// its timeout.
  void add_command(GridTime now, const TripDecision& decision);

  /// Returns the cause and details of an opening from `previous_count`, first seen in the present
  /// sample. Call it before `observe_breaker` for that sample. `is_explained` is false if the
  /// breaker's bit of `Sample::unexplained_openings` is set.
  wire::LogRecord describe_opening(std::uint32_t previous_count, bool is_explained) const;

  /// As `describe_opening`, for the closing that ends opening `operation_count`.
  wire::Closing describe_closing(std::uint32_t operation_count) const;

  void observe_breaker(GridTime sample_time, const BreakerState& state, bool is_known);

  /// The outstanding trip command, to repeat in case the process bus lost it. It keeps its expiry,
  /// so a stuck breaker that frees later adds no late cut.
  std::optional<BreakerCommand> get_unexpired_trip(GridTime now) const;

  bool has_outstanding_trip() const {
    return outstanding_ && outstanding_->decision.command.operation == BreakerOperation::open;
  }

  /// True from a command that had no effect until the breaker next moves.
  bool is_breaker_stuck() const { return is_breaker_stuck_; }

 private:
  struct OutstandingCommand {
    TripDecision decision;
    GridTime command_time;
    GridTime timeout;
  };

  std::optional<GridTime> first_sample_time_;
  bool may_have_inherited_command_ = true;  ///< From the process that ran before a restart.
  bool is_breaker_stuck_ = false;
  BreakerState state_;
  std::optional<OutstandingCommand> outstanding_;
};

}  // namespace zomara
