#pragma once

#include <array>
#include <deque>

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

  void append_sample(double frequency_share);
  bool is_below_earlier_swings() const;
  void add_fall(double rate_per_s);

  double nominal_hz_;
  GridTime time_;
  std::deque<Differences> history_;  ///< One for each sample until `time_`.
  GridTime last_rise_;
  GridTime last_swing_;
  std::vector<FrequencyFall> falls_;
};

}  // namespace zomara
