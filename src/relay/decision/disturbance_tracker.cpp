#include "relay/decision/disturbance_tracker.hpp"

#include <algorithm>
#include <utility>

namespace zomara {
namespace {

/// Half a period of the slowest swing between machines.
constexpr int onset_lifetime_count = count_samples(750ms);

/// The level before a jump is a median over this time, or over its last quarter if that is lower.
constexpr int level_count = count_samples(400ms);

constexpr double fall_sigmas = 3;

/// Twice the governors' deadband, within which frequency wanders freely.
constexpr double min_fall_hz = 0.06;

}  // namespace

void DisturbanceTracker::add_sample(SampleIndex index, double deviation_hz, double voltage_pu) {
  trace_.prefetch_points(index, index + 1);
  const double noise_hz = get_noise_hz();
  // A jump that follows a short gap may have begun in it.
  const SampleIndex earliest_index = trace_.get_newest_index() + 1;
  if (index - earliest_index > ShedSchedule::max_fault_count) {
    detector_.add_gap();
  }
  const bool is_jump = detector_.add_sample(deviation_hz, voltage_pu);
  trace_.add_point(index,
                   {static_cast<float>(deviation_hz), static_cast<float>(voltage_pu), is_jump});
  std::erase_if(onsets_,
                [&](const Onset& onset) { return index - onset.index > onset_lifetime_count; });
  if (!is_jump) {
    return;
  }
  const bool is_in_fall = index - first_jump_index_ <= ShedSchedule::standalone_count &&
                          trace_.get_point(earliest_index - 2).deviation_hz <
                              trace_.get_point(first_jump_index_ - 2).deviation_hz - min_fall_hz;
  if (earliest_index - std::exchange(last_jump_index_, index) > ShedSchedule::max_fault_count &&
      !is_in_fall) {
    first_jump_index_ = earliest_index;
  }
  add_onset(index, noise_hz);
}

/// The fall that follows a loss has jumps of its own, which are no onsets.
void DisturbanceTracker::add_onset(SampleIndex index, double noise_hz) {
  const auto has_fallen = [&](const Onset& onset) {
    for (int age = 1; age <= jump_count_ + 1; ++age) {
      if (!(trace_.get_point(index - age).deviation_hz < onset.threshold_hz)) {
        return false;
      }
    }
    return true;
  };
  if (count_baseline_samples(trace_, index, jump_count_) == 0 ||
      std::ranges::any_of(onsets_, has_fallen)) {
    return;
  }
  const auto find_level_hz = [&](int count) {
    return *trace_.find_median(&TracePoint::deviation_hz, index - count, index - 1);
  };
  onsets_.push_back({index, std::min(find_level_hz(level_count), find_level_hz(level_count / 4)) -
                                fall_sigmas * noise_hz});
}

bool DisturbanceTracker::has_falling_onset() const {
  return std::ranges::any_of(onsets_, [this](const Onset& onset) {
    return trace_.get_point(trace_.get_newest_index()).deviation_hz < onset.threshold_hz;
  });
}

bool DisturbanceTracker::is_frozen(SampleIndex last) const {
  const TracePoint& newest = trace_.get_point(last);
  for (int age = 1; age <= jump_count_; ++age) {
    const TracePoint& point = trace_.get_point(last - age);
    if (point.deviation_hz != newest.deviation_hz || point.voltage_pu != newest.voltage_pu) {
      return false;
    }
  }
  return true;
}

}  // namespace zomara
