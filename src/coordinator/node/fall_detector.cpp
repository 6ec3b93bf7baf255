#include "coordinator/node/fall_detector.hpp"

#include <algorithm>
#include <limits>
#include <utility>

#include "common/core/median.hpp"
#include "common/core/steady_monitor.hpp"
#include "coordinator/switching/interlocks.hpp"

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

/// A swing that hides a loss reaches its next minimum within this time of a decrease of the slope.
constexpr Duration max_minimum_delay = 4s;

/// A phase jump, as at a unit's start, corrupts up to three samples. The second difference doubles
/// it.
constexpr std::size_t median_sample_count = 7;

/// The cycles of an oscillation differ in depth by less than this factor.
constexpr double max_cycle_depth_ratio = 1.5;
/// The first cycle starts from rest, so it has about half of the depth of the next.
constexpr double min_first_cycle_ratio = 0.45;
/// Successive periods differ by less than this factor, also from rest. A missing cycle makes it 2.
constexpr double max_period_ratio = 1.5;

}  // namespace

std::optional<Duration> FallDetector::TroughTracker::find_period(const Trough& trough) const {
  const auto is_similar = [&](const Trough& earlier, double min_ratio) {
    const double ratio = earlier.depth_share / trough.depth_share;
    return ratio > min_ratio && ratio < max_cycle_depth_ratio;
  };
  for (auto second = earlier_.begin(); second != earlier_.end(); ++second) {
    const Duration period = trough.get_midpoint() - second->get_midpoint();
    const auto is_first = [&](const Trough& first) {
      const Duration interval = second->get_midpoint() - first.get_midpoint();
      return is_similar(first, min_first_cycle_ratio) &&
             std::max(period, interval) < max_period_ratio * std::min(period, interval);
    };
    if (is_similar(*second, 1 / max_cycle_depth_ratio) &&
        std::any_of(earlier_.begin(), second, is_first)) {
      return period;
    }
  }
  return std::nullopt;
}

std::optional<FrequencyFall> FallDetector::TroughTracker::add_sample(const FrequencyFall& sample,
                                                                     double difference_share,
                                                                     double threshold_share) {
  if (difference_share < -threshold_share / 2) {
    current_ = current_.value_or(Trough{.start_time = sample.time});
    current_->end_time = sample.time;
    if (-difference_share > current_->depth_share) {
      current_->depth_share = -difference_share;
      current_->deepest_sample = sample;
    }
    return std::nullopt;
  }
  const std::optional<Trough> trough = std::exchange(current_, std::nullopt);
  if (!trough) {
    // Only the next cycle shows that a trough was not a loss at the time when a cycle was due.
    const bool has_oscillation_ended = last_cycle_ && sample.time > last_cycle_->deadline;
    return has_oscillation_ended
               ? std::optional(std::exchange(last_cycle_, std::nullopt)->trough.deepest_sample)
               : std::nullopt;
  }
  std::erase_if(earlier_, [&](const Trough& earlier) {
    return trough->deepest_sample.time - earlier.deepest_sample.time > 2 * max_swing_period;
  });
  const std::optional<Duration> period = find_period(*trough);
  const bool is_recurring = period.has_value();
  const bool follows_cycle = last_cycle_.has_value();
  if (last_cycle_ &&
      trough->depth_share > min_first_cycle_ratio * last_cycle_->trough.depth_share) {
    last_cycle_.reset();
  }
  if (is_recurring && !last_cycle_ && trough->depth_share > threshold_share) {
    last_cycle_ = {*trough, sample.time + from_seconds(max_period_ratio * to_seconds(*period)),
                   follows_cycle};
  }
  // A decaying oscillation leaves room for a loss within the range of its first swing.
  const bool is_decaying = std::ranges::any_of(earlier_, [&](const Trough& earlier) {
    return !earlier.is_recurring && earlier.depth_share > trough->depth_share + threshold_share &&
           trough->deepest_sample.time - earlier.deepest_sample.time <= max_swing_period;
  });
  earlier_.emplace_back(*trough).is_recurring = is_recurring;
  const bool is_fall = trough->depth_share > threshold_share && (!is_recurring || is_decaying);
  return is_fall ? std::optional(trough->deepest_sample) : std::nullopt;
}

void FallDetector::add_sample(GridTime time, double frequency_hz) {
  if (history_.empty() || time - time_ > SteadyMonitor::max_sample_gap) {
    history_.clear();
    time_ = time - sample_period;
    // Any fall can have passed unobserved.
    add_fall({time_, std::numeric_limits<double>::infinity()});
  }
  const bool follows_gap = time_ + sample_period < time;
  while (time_ + sample_period < time) {
    append_sample(history_.back()[0], false);
  }
  append_sample(frequency_hz / nominal_hz_, follows_gap);
}

void FallDetector::append_sample(double frequency_share, bool follows_gap) {
  time_ += sample_period;
  const Differences earlier =
      history_.empty() ? Differences{frequency_share}
                       : history_[history_.size() - std::min(history_.size(), window_sample_count)];
  const double change = frequency_share - earlier[0];
  history_.push_back({frequency_share, change, change - earlier[1]});
  if (std::ssize(history_) > max_swing_period / sample_period) {
    history_.pop_front();
  }
  const double median_change = compute_recent_median(1);
  const bool is_falling =
      (follows_gap ? change : std::max(change, median_change)) < -min_fall_share;
  const bool is_oscillating = time_ - std::min(last_rise_, last_swing_) <= max_swing_period;
  const double second_difference = compute_recent_median(2);
  last_slope_decrease_ = second_difference < -min_fall_share / 2 ? time_ : last_slope_decrease_;
  // A slow and smooth decline hides no loss, even if it reaches a new minimum.
  const bool may_hide_loss = is_falling || time_ - last_slope_decrease_ <= max_minimum_delay;
  const FrequencyFall sample{time_, -change / to_seconds(difference_window)};
  if ((is_falling && !is_oscillating) || (may_hide_loss && is_below_earlier_swings())) {
    add_fall(sample);
  }
  // After a larger swing that does not recur, a loss stays within the range of `history_`.
  for (const std::optional<FrequencyFall>& fall :
       {first_difference_troughs_.add_sample(sample, median_change, min_fall_share),
        second_difference_troughs_.add_sample(sample, second_difference, min_fall_share * 2 / 3)}) {
    if (fall) {
      add_fall(*fall);
    }
  }
  last_swing_ = is_falling ? time_ : last_swing_;
  last_rise_ = change > min_fall_share ? time_ : last_rise_;
}

double FallDetector::compute_recent_median(std::size_t order) const {
  std::array<double, median_sample_count> values{};
  for (std::size_t age = 0; age < values.size(); ++age) {
    values[age] = history_[history_.size() - std::min(history_.size(), age + 1)][order];
  }
  return select_median<double>(values);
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

void FallDetector::add_fall(const FrequencyFall& fall) {
  if (!falls_.empty() && fall.time <= falls_.back().time) {
    return;
  }
  std::erase_if(falls_, [&](const FrequencyFall& earlier) {
    return fall.time - earlier.time > fall_retention;
  });
  falls_.push_back(fall);
  std::erase_if(fall_times_, [&](GridTime time) { return fall.time - time > steady_hold_time; });
  fall_times_.push_back(fall.time);
}

void FallDetector::describe_falls(SwitchingContext& context) const {
  context.last_fall = falls_.empty() ? GridTime() : falls_.back().time;
  context.recent_falls = falls_;
  context.fall_times = fall_times_;
  context.last_swing = last_swing_;
  for (const TroughTracker* tracker : {&first_difference_troughs_, &second_difference_troughs_}) {
    if (const auto cycle = tracker->get_unconfirmed_cycle();
        cycle && cycle->time > context.last_fall) {
      context.last_fall = cycle->time;
      context.recent_falls.push_back(*cycle);
      context.fall_times.push_back(cycle->time);
    }
  }
}

}  // namespace zomara
