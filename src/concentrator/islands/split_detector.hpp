#pragma once

#include "concentrator/islands/bus_grouping.hpp"
#include "concentrator/islands/island_grid.hpp"
#include "concentrator/islands/split_sizing.hpp"

namespace zomara {

/// Finds a split from the relays' frequencies, and sooner with the lines' positions. Across a
/// closed line, a difference of frequency changes the flow, and the units on both sides answer
/// that. So lines are open if the slip across them would have moved far more power than either side
/// has moved.
class SplitDetector {
 public:
  explicit SplitDetector(const SystemOptions& options)
      : jump_count_(ShedSchedule(options).jump_count), undervoltage_pu_(options.undervoltage_pu) {}

  /// Call it for each frame, after `estimator` has had it. `open_lines` are those of the model, and
  /// ascend.
  std::optional<SplitFinding> add_frame(const GridFrame& frame, const DeficitEstimator& estimator,
                                        std::span<const std::uint32_t> open_lines,
                                        const ReportedLines& reported_lines);

  /// Whether the newest frame shows voltage at a bus that was dead for longer than an incident.
  bool has_energized_bus() const { return has_energized_bus_; }

  /// Whether it ends a long outage of more buses than the fault budget allows.
  bool has_returned_area() const { return has_returned_area_; }

 private:
  struct Reading {
    SampleIndex index = 0;
    std::vector<float> deviations_hz;  ///< By bus, with the missing ones interpolated.
    std::vector<bool> is_measured;
    Eigen::ArrayXf
        slips_hz;  ///< By line: the deviation of its `from_bus` less that of its `to_bus`.
  };

  std::optional<SplitFinding> confirm_reported_split(const DeficitEstimator& estimator,
                                                     const Sides& sides,
                                                     const ReportedLines& reported_lines) const;
  Sides group_by_slip(const BalanceContext& context, std::span<const Line* const> lines,
                      const Eigen::ArrayXd& slips_mw) const;
  std::optional<SplitFinding> confirm_slip(const DeficitEstimator& estimator,
                                           std::span<const Line* const> lines,
                                           const Eigen::ArrayXd& slips_mw, const Sides& sides,
                                           int count) const;
  std::optional<SplitFinding> find_dead_buses(const DeficitEstimator& estimator) const;
  void remove_failed_sensors(const DeficitEstimator& estimator, std::vector<float>& deviations_hz);
  Eigen::ArrayXd compute_slips_mw(const BalanceContext& context, int count) const;
  SampleIndex find_onset(Eigen::Index line) const;

  int jump_count_;
  double undervoltage_pu_;
  bool has_energized_bus_ = false;
  bool has_returned_area_ = false;
  std::deque<Reading> readings_;
  std::vector<int> dead_counts_;  ///< By bus: the samples for which its relays have had no voltage.
  /// By bus: whether it stayed supplied when its relays last lost their voltage.
  std::vector<bool> has_failed_input_;
  std::vector<int> excluded_counts_;  ///< By bus: the samples for which it has been an outlier.
  std::vector<int> unheard_counts_;   ///< By bus: the samples for which none has been heard.
};

}  // namespace zomara
