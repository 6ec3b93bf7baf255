#pragma once

#include "concentrator/islands/split_sizing.hpp"

namespace zomara {

/// Finds a split from the relays' frequencies alone. Across a closed line, a difference of
/// frequency changes the flow, and the units on both sides answer that. So lines are open if the
/// slip across them would have moved far more power than either side has moved.
class SplitDetector {
 public:
  /// A side's exchange is compared with that of this many samples earlier, before any line opened.
  static constexpr int reference_count = count_samples(2500ms);

  explicit SplitDetector(const SystemOptions& options)
      : jump_count_(ShedSchedule(options).jump_count) {}

  /// Call it for each frame, after `estimator` has had it. `open_lines` ascend.
  std::optional<GridSplit> add_frame(const GridFrame& frame, const DeficitEstimator& estimator,
                                     std::span<const std::uint32_t> open_lines);

 private:
  struct Reading {
    SampleIndex index = 0;
    std::vector<float> deviations_hz;  ///< By bus, with the missing ones interpolated.
    std::vector<bool> is_measured;
  };

  std::optional<GridSplit> find_slip(const DeficitEstimator& estimator,
                                     std::span<const std::uint32_t> open_lines, int count) const;
  std::optional<GridSplit> find_dead_buses(const DeficitEstimator& estimator) const;
  double compute_slip_mw(const Line& line, const BalanceSample& sample, int count) const;
  SampleIndex find_onset(const Line& line) const;

  int jump_count_;
  std::deque<Reading> readings_;
  std::vector<int> dead_counts_;  ///< By bus: the samples for which its relays have had no voltage.
};

}  // namespace zomara
