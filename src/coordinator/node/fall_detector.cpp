#include "coordinator/node/fall_detector.hpp"

#include <algorithm>
#include <limits>

#include "common/core/steady_monitor.hpp"

namespace zomara {
namespace {

constexpr Duration difference_window = 500ms;
constexpr std::size_t window_sample_count = difference_window / sample_period;
/// What the slowest fall changes within the window, as a share of nominal.
constexpr double min_fall_share = min_fall_rate_per_s * to_seconds(difference_window);

/// A slower oscillation within the steady band does not reach `min_fall_rate_per_s`.
constexpr Duration max_swing_period = 16s;

/// It covers the fall after a restore step, and the delay until that step is read.
constexpr Duration fall_retention = 4s;

}  // namespace

void FallDetector::add_sample(GridTime time, double frequency_hz) {
  if (history_.empty() || time - time_ > SteadyMonitor::max_sample_gap) {
    history_.clear();
    time_ = time - sample_period;
    add_fall(std::numeric_limits<double>::infinity());  // Any fall can have passed unobserved.
  }
  while (time_ + sample_period < time) {
    append_sample(history_.back()[0]);
  }
  append_sample(frequency_hz / nominal_hz_);
}

void FallDetector::append_sample(double frequency_share) {
  time_ += sample_period;
  const Differences earlier =
      history_.empty() ? Differences{frequency_share}
                       : history_[history_.size() - std::min(history_.size(), window_sample_count)];
  const double change = frequency_share - earlier[0];
  history_.push_back({frequency_share, change, change - earlier[1]});
  if (std::ssize(history_) > max_swing_period / sample_period) {
    history_.pop_front();
  }
  const bool is_falling = change < -min_fall_share;
  const bool is_oscillating = time_ - std::min(last_rise_, last_swing_) <= max_swing_period;
  if ((is_falling && !is_oscillating) || is_below_earlier_swings()) {
    add_fall(-change / to_seconds(difference_window));
  }
  last_swing_ = is_falling ? time_ : last_swing_;
  last_rise_ = change > min_fall_share ? time_ : last_rise_;
}

bool FallDetector::is_below_earlier_swings() const {
  if (history_.size() <= window_sample_count) {
    return false;
  }
  const auto end = history_.end() - window_sample_count;
  for (std::size_t order = 0; order < history_.back().size(); ++order) {
    const double limit = history_.back()[order] + min_fall_share / 3;
    if (std::all_of(history_.begin(), end,
                    [&](const Differences& earlier) { return earlier[order] > limit; })) {
      return true;
    }
  }
  return false;
}

void FallDetector::add_fall(double rate_per_s) {
  std::erase_if(falls_,
                [&](const FrequencyFall& fall) { return time_ - fall.time > fall_retention; });
  falls_.push_back({time_, rate_per_s});
}

void FallDetector::describe_falls(SwitchingContext& context) const {
  context.last_fall = falls_.empty() ? GridTime() : falls_.back().time;
  context.recent_falls = falls_;
  context.last_swing = last_swing_;
}

}  // namespace zomara
