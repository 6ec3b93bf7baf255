#pragma once

#include <array>
#include <deque>
#include <optional>
#include <vector>

#include "coordinator/switching/context.hpp"

namespace zomara {

/// Finds the falls of frequency for which a cut-off relay may have shed, and tells them from the
/// swings of an oscillation.
class FallDetector {
 public:
  explicit FallDetector(double nominal_hz) : nominal_hz_(nominal_hz) {}

  /// `time` is a sample instant, and later than that of the previous call.
  void add_sample(GridTime time, double frequency_hz);

  /// Sets the members of `context` that describe falls.
  void describe_falls(SwitchingContext& context) const;

 private:
  /// Frequency as a share of nominal, and its first and second differences over half a second. A
  /// loss lowers at least one of them below an oscillation's range, whatever the phase and period.
  using Differences = std::array<double, 3>;

  /// An interval in which one of the differences is below minus half of its threshold.
  struct Trough {
    double depth_share = 0;
    FrequencyFall deepest_sample;
    bool is_recurring = false;
    GridTime start_time;
    GridTime end_time;

    /// In a flat trough, the time of the deepest sample is arbitrary.
    GridTime get_midpoint() const { return start_time + (end_time - start_time) / 2; }
  };

  /// Finds the troughs of one difference that are not cycles of an oscillation.
  class TroughTracker {
   public:
    /// Returns the deepest sample of a trough that has just ended, if that is deeper than
    /// `threshold_share` and does not repeat two recent troughs in depth and interval. The last
    /// cycle of an oscillation is returned once the next one is overdue.
    std::optional<FrequencyFall> add_sample(const FrequencyFall& sample, double difference_share,
                                            double threshold_share);

    /// Returns the deepest sample of an oscillation's third cycle, until the fourth confirms it.
    std::optional<FrequencyFall> get_unconfirmed_cycle() const {
      return last_cycle_ && !last_cycle_->is_confirmed
                 ? std::optional(last_cycle_->trough.deepest_sample)
                 : std::nullopt;
    }

   private:
    struct Cycle {
      Trough trough;
      GridTime deadline;          ///< For the next cycle.
      bool is_confirmed = false;  ///< It follows another recurring trough.
    };

    /// Returns the longest interval at which `trough` is the third of three similar troughs.
    std::optional<Duration> find_period(const Trough& trough) const;

    std::optional<Trough> current_;
    std::optional<Cycle> last_cycle_;
    std::deque<Trough> earlier_;
  };

  void append_sample(double frequency_share, bool follows_gap);
  /// Returns the median of the newest differences at index `order`.
  double compute_recent_median(std::size_t order) const;
  bool is_below_earlier_swings() const;
  void add_fall(const FrequencyFall& fall);

  double nominal_hz_;
  GridTime time_;
  std::deque<Differences> history_;  ///< One for each sample until `time_`.
  GridTime last_rise_;
  GridTime last_swing_;
  GridTime last_slope_decrease_;  ///< By half of `min_fall_rate_per_s` within half a second.
  TroughTracker first_difference_troughs_;
  TroughTracker second_difference_troughs_;
  std::vector<FrequencyFall> falls_;
  std::vector<GridTime> fall_times_;
};

}  // namespace zomara
