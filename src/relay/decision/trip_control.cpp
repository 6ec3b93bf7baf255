#include "relay/decision/trip_control.hpp"

#include <algorithm>

#include "model/signatures/shed_schedule.hpp"

namespace zomara {
namespace {

constexpr Duration fixed_stage_retry_period = 1s;

/// Short enough for a breaker that was stuck to be counted again before a separate incident.
constexpr Duration adaptive_retry_period = 4s;

/// A breaker that has obeyed and is reclosed may trip again after this time, which is before a
/// table arms it.
constexpr Duration reclosing_hold_time = 500ms;

/// A breaker is stuck once it has taken this many times its setting.
constexpr double breaker_time_margin = 1.5;

}  // namespace

TripControl::TripControl(const ProtectionSettings& settings)
    : feeder_(settings.feeder),
      breaker_index_(settings.breaker_index),
      is_sheddable_(settings.is_sheddable),
      opening_timeout_(from_seconds(breaker_time_margin * settings.options.max_breaker_time_s)),
      command_time_(distant_past),
      deferred_retry_time_(distant_past),
      incident_end_time_(distant_past) {}

void TripControl::handle_sample(const Sample& sample) {
  is_result_unread_ = is_opening() && (sample.unknown_breakers >> breaker_index_ & 1) != 0 &&
                      sample.time - command_time_ < adaptive_retry_period;
  const bool ends_gap =
      sample_time_ <= command_time_ && sample.time > command_time_ + command_lifetime;
  sample_time_ = sample.time;
  breaker_ = sample.breakers[breaker_index_];
  may_be_undelivered_ = (may_be_undelivered_ || ends_gap) && !breaker_.is_open;
  if (breaker_.is_open) {
    open_time_ = sample.time;
    deferred_retry_time_ = distant_past;
  }
  if (switch_time_ && !breaker_.is_open &&
      sample_time_ - *switch_time_ >= command_lifetime + opening_timeout_) {
    switch_time_.reset();
  }
}

void TripControl::defer_retry(GridTime onset) {
  if (onset >= incident_end_time_) {
    incident_end_time_ = onset + ShedSchedule::incident_count * sample_period;
  }
  if (!is_retry_due() && !open_time_) {
    deferred_retry_time_ = incident_end_time_;
  }
}

bool TripControl::is_retry_due() const {
  return sample_time_ >= std::max(command_time_ + adaptive_retry_period, deferred_retry_time_) ||
         (open_time_ && sample_time_ - *open_time_ >= reclosing_hold_time);
}

void TripControl::record_operator_opening(GridTime now) {
  // The breaker obeys the earlier command.
  if (!is_opening()) {
    switch_time_ = now;
  }
}

bool TripControl::may_trip_adaptively() const {
  return is_sheddable_ && !breaker_.is_open &&
         (is_retry_due() || (may_be_undelivered_ && !is_opening()));
}

bool TripControl::may_trip_on_stage() const {
  return is_sheddable_ && !breaker_.is_open &&
         sample_time_ - command_time_ >= fixed_stage_retry_period;
}

TripDecision TripControl::command_trip(GridTime now, TripMode mode, TableVersion version) {
  command_time_ = now;
  open_time_.reset();
  may_be_undelivered_ = false;
  return {.command = {.feeder = feeder_,
                      .operation = BreakerOperation::open,
                      .mode = mode,
                      .table_version = version,
                      .operation_count = breaker_.operation_count,
                      .expiry = now + command_lifetime}};
}

bool TripControl::is_opening() const {
  return !breaker_.is_open &&
         (is_result_unread_ || sample_time_ - command_time_ < opening_timeout_);
}

}  // namespace zomara
