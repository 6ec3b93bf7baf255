#pragma once

#include "concentrator/decision/cut_planner.hpp"
#include "concentrator/decision/generation_cut.hpp"
#include "concentrator/islands/island_grid.hpp"
#include "concentrator/islands/split_detector.hpp"

namespace zomara {

/// The estimate, the cut and the newest round of one synchronous island, which is usually the whole
/// grid. Models, headers and frames are those of the whole grid.
class IslandMonitor {
 public:
  /// `buses` ascend. `whole` must outlive the monitor.
  IslandMonitor(const Grid& whole, const SystemOptions& options, std::vector<std::size_t> buses);
  IslandMonitor(const IslandMonitor&) = delete;
  IslandMonitor& operator=(const IslandMonitor&) = delete;

  void set_model(const wire::GridModel& model);
  void set_header(const wire::TableHeader& header, const wire::GridModel& model,
                  const GridFrame& frame);

  /// Takes over from `parent` at the newest of `frames`.
  void continue_from(const IslandMonitor& parent, const std::deque<GridFrame>& frames);

  /// The island began at `onset_index`. `follows_loss` means that its parent was still shedding.
  void add_split(SampleIndex onset_index, const IslandDeficit& deficit, bool follows_loss);

  /// Returns a split of this island, whose sides are by its own buses.
  std::optional<GridSplit> add_frame(const GridFrame& frame, const ReportedLines& reported_lines);

  /// Call it after new frames. Returns a round that lacks its times, if one is needed.
  std::optional<wire::IncidentSummary> plan_round(GridTime now, const ShedLedger& ledger,
                                                  bool may_decide);

  /// Call it after `plan_round`. The commands lack their expiry.
  std::vector<wire::UnitCommand> plan_unit_commands(bool may_decide, DecisionTurn turn);

  /// Returns whether `summary` has a round that covers more than the present one.
  bool adopt_round(GridTime now, const wire::IncidentSummary& summary, ShedLedger& ledger);

  /// The newest round, with the island's present frequency.
  wire::IncidentSummary make_summary() const;

  const wire::ShedRound& get_round() const { return summary_.round(); }
  bool is_disturbed() const {
    return estimator_.has_samples() && planner_.is_disturbed(estimator_);
  }
  bool is_awaiting_cut() const { return is_disturbed() && !planner_.has_cut(); }
  bool has_machine() const;
  const SplitDetector& get_detector() const { return detector_; }
  bool has_loss_before(SampleIndex index) const { return planner_.has_loss_before(index); }
  bool has_new_loss() const { return planner_.has_new_loss(estimator_); }
  const IslandGrid& get_grid() const { return grid_; }
  const DeficitEstimator& get_estimator() const { return estimator_; }

  /// Each is named by its first feeder, and they ascend.
  const std::vector<std::uint32_t>& get_substations() const { return substations_; }

 private:
  ShedSchedule schedule_;
  IslandGrid grid_;
  std::vector<bool> has_feeder_;  ///< By feeder of the whole grid.
  std::vector<std::uint32_t> substations_;
  std::vector<std::uint32_t> open_lines_;
  DeficitEstimator estimator_;
  SplitDetector detector_;
  BatteryRelief batteries_;
  GenerationCut generation_;
  CutPlanner planner_;
  wire::IncidentSummary summary_;
  SampleIndex frame_index_ = 0;  ///< The estimator skips a frame with too few readings.
  float excluded_deviation_hz_ = NAN;
};

}  // namespace zomara
