#include "relay/log/command_tracker.hpp"

#include <algorithm>

#include "common/protocol/log_limits.hpp"
#include "relay/log/disk_writer.hpp"

namespace zomara {
namespace {

constexpr const char* inherited_trip_key = "inherited_trip";

constexpr Duration max_command_lifetime = 1s;
/// Two samples. A breaker that a later repeat opened could already have been replaced.
constexpr Duration repeat_duration = 50ms;

wire::OpeningCause to_cause(TripMode mode) {
  if (mode == TripMode::operator_command) {
    return wire::CAUSE_OPERATOR;
  }
  return mode == TripMode::adaptive ? wire::CAUSE_ADAPTIVE : wire::CAUSE_FALLBACK;
}

}  // namespace

wire::LogRecord describe_trip(GridTime command_time, const TripDecision& decision) {
  wire::LogRecord record;
  record.set_cause(to_cause(decision.command.mode));
  record.set_command_ns(to_nanoseconds(command_time));
  record.set_table_version(to_index(decision.command.table_version));
  if (decision.estimate_mw) {
    record.set_estimate_mw(static_cast<float>(*decision.estimate_mw));
  }
  if (decision.onset) {
    record.set_onset_ns(to_nanoseconds(*decision.onset));
  }
  if (decision.reason.rule() != wire::RULE_UNKNOWN) {
    *record.mutable_reason() = decision.reason;
  }
  return record;
}

void add_inherited_trip(const BreakerCommand& command, DiskContents& contents) {
  if (command.operation == BreakerOperation::open) {
    // It has no command time, so the record of a neighbour's later backup trip outranks it.
    wire::LogRecord record;
    record.set_operation_count(command.operation_count + 1);
    record.set_cause(to_cause(command.mode));
    record.set_table_version(to_index(command.table_version));
    if (contents.empty()) {
      contents[disk_format_key] = std::to_string(disk_format_version);
    }
    contents[inherited_trip_key] = record.SerializeAsString();
  }
}

wire::LogRecord read_inherited_trip(const DiskContents& contents) {
  wire::LogRecord record;
  const auto item = contents.find(inherited_trip_key);
  return item != contents.end() && record.ParseFromString(item->second) ? record
                                                                        : wire::LogRecord();
}

void CommandTracker::add_command(GridTime now, const TripDecision& decision) {
  if (!outstanding_ || outstanding_->decision.command.operation != decision.command.operation) {
    outstanding_ = {decision, now, decision.command.expiry + max_travel_time};
  }
  outstanding_->timeout =
      std::max(outstanding_->timeout, decision.command.expiry + max_travel_time);
}

wire::LogRecord CommandTracker::describe_opening(std::uint32_t previous_count,
                                                 bool is_explained) const {
  if (!outstanding_ || outstanding_->decision.command.operation != BreakerOperation::open ||
      outstanding_->decision.command.operation_count != previous_count) {
    wire::LogRecord record;
    record.set_cause(may_have_inherited_command_ ? wire::CAUSE_UNKNOWN : wire::CAUSE_EXTERNAL);
    return record;
  }
  // The command may not have reached the device, or the breaker may have been stuck.
  if (!is_explained) {
    return {};
  }
  return describe_trip(outstanding_->command_time, outstanding_->decision);
}

wire::Closing CommandTracker::describe_closing(std::uint32_t operation_count) const {
  wire::Closing closing;
  if (outstanding_ && outstanding_->decision.command.operation == BreakerOperation::close &&
      outstanding_->decision.command.operation_count == operation_count) {
    closing.set_cause(wire::CAUSE_OPERATOR);
    closing.set_command_ns(to_nanoseconds(outstanding_->command_time));
  } else if (!may_have_inherited_command_) {
    closing.set_cause(wire::CAUSE_EXTERNAL);
  }
  return closing;
}

std::optional<BreakerCommand> CommandTracker::get_unexpired_trip(GridTime now) const {
  if (!outstanding_ || outstanding_->decision.command.operation != BreakerOperation::open ||
      now >= std::min(outstanding_->decision.command.expiry,
                      outstanding_->command_time + repeat_duration)) {
    return std::nullopt;
  }
  return outstanding_->decision.command;
}

void CommandTracker::observe_breaker(GridTime sample_time, const BreakerState& state,
                                     bool is_known) {
  // A breaker that cannot be read is not stuck, and its command may yet explain an opening.
  if (!is_known && state == state_) {
    return;
  }
  first_sample_time_ = first_sample_time_.value_or(sample_time);
  may_have_inherited_command_ = sample_time - *first_sample_time_ < max_command_lifetime;
  if (state != state_) {
    state_ = state;
    outstanding_.reset();
    is_breaker_stuck_ = false;
  } else if (outstanding_ && sample_time > outstanding_->timeout) {
    outstanding_.reset();
    is_breaker_stuck_ = true;
  }
}

}  // namespace zomara
