#include "devices/breakers/current_monitor.hpp"

namespace zomara {
namespace {

// Shares of `peak_mw`. A load between them is no evidence, so noise cannot alternate the result.
constexpr double min_flowing_share = 0.1;
constexpr double max_interrupted_share = 0.03;

/// In a line fault or on a dead bus, a closed feeder draws no load either.
constexpr double min_voltage_pu = 0.7;

}  // namespace

std::optional<GridTime> CurrentMonitor::add_sample(GridTime time, const Measurement& measurement) {
  has_sample_ = true;
  if (!measurement.is_valid() || measurement.voltage_pu < min_voltage_pu || peak_mw_ == 0) {
    return std::nullopt;
  }
  std::optional<GridTime> opening_time;
  const double share = std::abs(measurement.load_mw) / peak_mw_;
  if (share <= max_interrupted_share) {
    idle_start_ = !is_idle_ || time - idle_end_ > max_sample_age ? time : idle_start_;
    idle_end_ = time;
  }
  is_idle_ = share <= max_interrupted_share;
  load_end_ = is_idle_ ? load_end_ : time;
  if (share >= min_flowing_share) {
    if (is_interruption_abrupt() && time - idle_end_ <= max_sample_age &&
        time - *interruption_time_ >= min_reclosing_time) {
      opening_time = interruption_time_;
    }
    flow_start_ = interruption_time_ || time - flow_end_ > max_sample_age ? time : flow_start_;
    flow_end_ = time;
    interruption_time_.reset();
  } else if (share <= max_interrupted_share && flow_end_ != GridTime() && !interruption_time_) {
    interruption_time_ = time;
    ++interruption_count_;
  }
  return opening_time;
}

bool CurrentMonitor::is_interruption_abrupt() const {
  return interruption_time_ && *interruption_time_ - flow_end_ <= max_sample_age;
}

bool CurrentMonitor::is_flowing(GridTime now) const {
  return !interruption_time_ && now - flow_end_ <= max_sample_age;
}

bool CurrentMonitor::has_flowed_since(GridTime time, GridTime now) const {
  return is_flowing(now) && flow_start_ <= time;
}

bool CurrentMonitor::has_stayed_idle_since(GridTime time, GridTime now) const {
  return is_idle_ && now - idle_end_ <= max_sample_age && idle_start_ - time <= max_sample_age;
}

bool CurrentMonitor::has_pulsed_since(GridTime time, Duration min_duration) const {
  return interruption_time_ && flow_start_ > time && flow_end_ - flow_start_ >= min_duration;
}

}  // namespace zomara
