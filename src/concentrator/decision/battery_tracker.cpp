#include "concentrator/decision/battery_tracker.hpp"

#include "common/core/battery.hpp"
#include "common/core/unit_command.hpp"

namespace zomara {
namespace {

/// A working battery's time constants are at most this multiple of its nameplate's.
constexpr double max_lag_ratio = 1.5;

/// Of `max_mw`: a meter's gain error, and four standard deviations of its noise.
constexpr double meter_error_share = 0.025;

/// The error of the droop's model, whose input lags the battery's own frequency.
constexpr double droop_error_share = 0.5;

/// This outlasts a phase jump in the phasor filter.
constexpr int min_deviation_count = 4;

/// Below this share, a battery is more likely late than weak, and its offset is withdrawn so that
/// it cannot add to the feeders that replace it.
constexpr double min_share = 0.25;

/// A battery that has failed is offered nothing for this long.
constexpr int distrust_count = count_samples(60s);

double get_step_share(double time_constant_s) {
  return -std::expm1(-to_seconds(sample_period) / time_constant_s);
}

}  // namespace

BatteryTracker::BatteryTracker(const Unit& unit, const SystemOptions& options)
    : unit_(&unit),
      governor_(unit, options.nominal_hz),
      delay_count_(count_samples(unit_control_delay + from_seconds(2 * options.network_delay_s +
                                                                   options.frame_latency_s)) +
                   ShedSchedule(options).jump_count) {}

void BatteryTracker::advance_model(double deviation_hz) {
  offsets_mw_.push_back(offset_mw_);
  if (offsets_mw_.size() > delay_count_) {
    offsets_mw_.pop_front();
  }
  const auto [min_mw, max_mw] = std::ranges::minmax(offsets_mw_);
  const double servo_s = max_lag_ratio * unit_->servo_time_s;
  const double turbine_s = max_lag_ratio * unit_->turbine_time_s;
  servo_mw_ = std::min(min_mw, std::lerp(servo_mw_, min_mw, get_step_share(servo_s)));
  expected_mw_ = std::min(min_mw, std::lerp(expected_mw_, servo_mw_, get_step_share(turbine_s)));
  const double high_mw = std::max(max_mw, reported_mw_);
  ceiling_mw_ =
      std::max(high_mw, std::lerp(ceiling_mw_, high_mw, get_step_share(2 * (servo_s + turbine_s))));
  governor_.update_derivatives(std::isnan(base_mw_) ? 0 : base_mw_ + share_ * expected_mw_,
                               deviation_hz, 0);
  governor_.advance_time(to_seconds(sample_period));
}

void BatteryTracker::verify_response(const BatteryReading& reading) {
  const double droop_mw = governor_.get_response_mw();
  const double delivered_mw = reading.meter.mw - droop_mw - base_mw_;
  const double error_mw = meter_error_share * unit_->max_mw +
                          droop_error_share * std::abs(droop_mw) +
                          reading.voltage_error_pu * (std::abs(base_mw_) + expected_mw_);
  const bool is_short = delivered_mw < expected_mw_ - error_mw && expected_mw_ > error_mw;
  // The meter is wrong then, and the balance would take its excess for a loss.
  const bool is_excessive =
      delivered_mw > (1 + reading.voltage_error_pu) * ceiling_mw_ + 2 * error_mw;
  deviation_count_ = is_short || is_excessive ? deviation_count_ + 1 : 0;
  if (deviation_count_ >= min_deviation_count) {
    failure_count_ = distrust_count;
  }
  if (failure_count_ > 0 && expected_mw_ > error_mw && reading.voltage_error_pu < min_share) {
    share_ = std::lerp(share_, std::clamp(delivered_mw / expected_mw_, 0.0, 1.0),
                       deviation_count_ == min_deviation_count ? 1.0 : 1.0 / min_deviation_count);
  }
  if (share_ < min_share || (is_excessive && deviation_count_ >= min_deviation_count)) {
    offset_mw_ = 0;
  }
}

void BatteryTracker::follow_status(const BatteryReading& reading) {
  is_online_ = reading.is_online;
  if (is_online_ && offline_count_ > 0) {
    // A unit that is online again within the incident did not trip.
    earlier_trips_mw_ += offline_count_ > ShedSchedule::incident_count ? tripped_mw_ : 0;
    tripped_mw_ = 0;
    base_mw_ = NAN;
    is_base_settled_ = false;
  } else if (!is_online_ && reading.trip_mw && (offset_mw_ > 0 || tripped_mw_ > 0)) {
    tripped_mw_ = std::max(0.0, *reading.trip_mw - base_mw_);
  }
  offline_count_ = is_online_ ? 0 : std::min(offline_count_, ShedSchedule::incident_count) + 1;
}

void BatteryTracker::add_reading(const BatteryReading& reading, bool is_commanding) {
  const MeterSample& meter = reading.meter;
  const bool is_complete = meter.is_online && !std::isnan(meter.mw);
  unheard_count_ = is_complete ? 0 : std::min(unheard_count_, max_unheard_count) + 1;
  failure_count_ = std::max(failure_count_ - 1, 0);
  // A trip clears the reported offset before the estimator confirms it and counts its loss.
  const bool is_trip_unconfirmed = meter.is_online == false && reading.is_online;
  if (meter.is_online && !is_trip_unconfirmed) {
    reported_mw_ = std::max(meter.offset_mw, 0.0F);
    energy_mwh_ = meter.energy_mwh;
    peak_mw_ = reported_mw_ > 0 ? std::max(peak_mw_, reported_mw_) : 0;
  } else if (!is_commanding) {
    reported_mw_ -= std::min(reported_mw_, peak_mw_ * sample_period / offset_fade_time);
  }
  follow_status(reading);
  if (!is_online_) {
    offset_mw_ = 0;
  } else if (!is_commanding && (failure_count_ == 0 || offset_mw_ > 0)) {
    offset_mw_ = reported_mw_;
  } else if (!is_heard()) {
    offset_mw_ = get_held_mw();
  }
  advance_model(reading.deviation_hz);
  if (!is_complete || !is_online_) {
    return;
  }
  const double base_mw = meter.mw - governor_.get_response_mw() - reported_mw_;
  if (!is_base_settled_) {
    // A battery that is first heard in its ramp has not delivered the offset that it reports.
    base_mw_ = base_mw;
    is_base_settled_ = ceiling_mw_ - expected_mw_ < meter_error_share * unit_->max_mw;
  } else if (ceiling_mw_ < meter_error_share * unit_->max_mw) {
    base_mw_ = std::lerp(base_mw_, base_mw,
                         reading.voltage_error_pu < meter_error_share ? get_step_share(0.5) : 0);
    share_ = offset_mw_ == 0 ? 1 : share_;
  } else {
    verify_response(reading);
  }
}

double BatteryTracker::get_headroom_mw() const {
  return is_heard() && is_online_ && failure_count_ == 0
             ? compute_battery_headroom_mw(*unit_, base_mw_ + offset_mw_, energy_mwh_)
             : 0;
}

bool BatteryTracker::is_nearly_empty() const {
  return is_heard() && offset_mw_ > 0 &&
         base_mw_ + share_ * offset_mw_ >
             compute_sustained_mw(*unit_, energy_mwh_, battery_reserve_duration);
}

}  // namespace zomara
