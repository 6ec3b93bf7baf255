#include "relay/decision/trip_control.hpp"

namespace zomara {
namespace {

constexpr Duration fixed_stage_retry_period = 1s;
/// Short enough for a breaker that was stuck to be counted again before a separate incident.
constexpr Duration adaptive_retry_period = 7s;
constexpr Duration follower_start_time = 1s;
/// A relay that has not run for longer has been paused.
constexpr Duration max_stall = 200ms;
constexpr Duration max_lateness = 80ms;

}  // namespace

TripControl::TripControl(const ProtectionSettings& settings)
    : feeder_(settings.feeder),
      breaker_index_(settings.breaker_index),
      is_sheddable_(settings.is_sheddable) {}

void TripControl::handle_sample(GridTime now, const Sample& sample) {
  if (sample_time_ == distant_past) {
    first_sample_time_ = sample.time;
  }
  if (sample.time - sample_time_ > max_stall + sample_period) {
    start_time_ = now;
  }
  if (now - (sample_time_ + sample_period) > max_lateness) {
    late_time_ = now;
  }
  sample_time_ = sample.time;
  breaker_ = sample.breakers[breaker_index_];
  if (!breaker_.is_open && sample_time_ - switch_time_ >= opening_timeout) {
    switch_time_ = distant_past;
  }
}

void TripControl::record_operator_opening(GridTime now) {
  // The breaker obeys the earlier command.
  if (!is_opening()) {
    switch_time_ = now;
  }
}

bool TripControl::may_trip_adaptively(GridTime onset, GridTime last_onset) const {
  return is_sheddable_ && !breaker_.is_open && command_time_ < onset && start_time_ < last_onset;
}

bool TripControl::may_follow(GridTime last_onset) const {
  return is_sheddable_ && !breaker_.is_open &&
         sample_time_ - command_time_ >= adaptive_retry_period &&
         (first_sample_time_ < last_onset ||
          sample_time_ - first_sample_time_ >= follower_start_time);
}

bool TripControl::may_trip_on_stage(GridTime now) const {
  return is_sheddable_ && !breaker_.is_open && has_current_sample(now) &&
         now - command_time_ >= fixed_stage_retry_period;
}

TripDecision& TripControl::command_trip(GridTime now, TripMode mode, TableVersion version,
                                        ProtectionOutput& output) {
  command_time_ = now;
  return output.trip.emplace(TripDecision{.command = {.feeder = feeder_,
                                                      .operation = BreakerOperation::open,
                                                      .mode = mode,
                                                      .table_version = version,
                                                      .operation_count = breaker_.operation_count,
                                                      .expiry = now + trip_command_lifetime}});
}

bool TripControl::has_current_sample(GridTime now) const { return now - sample_time_ <= max_stall; }

bool TripControl::is_opening() const {
  return !breaker_.is_open && sample_time_ - command_time_ < opening_timeout;
}

}  // namespace zomara
