#pragma once

#include "concentrator/estimation/deficit_estimator.hpp"
#include "concentrator/islands/surplus_forecast.hpp"

namespace zomara {

/// A concentrator's index among those that can decide.
struct DecisionTurn {
  SampleIndex index = 0;
  SampleIndex count = 1;
};

/// Keeps an island with a surplus under `maximum_hz`. It runs back the armed units, and trips the
/// least generation for which that is too slow.
class GenerationCut {
 public:
  /// `grid` must outlive this object.
  GenerationCut(const Grid& grid, const SystemOptions& options);

  /// The island has begun with `surplus_mw`, at the newest sample of `estimator`.
  void add_split(double surplus_mw, const DeficitEstimator& estimator);

  /// Call it for each frame of the island, after `estimator` has had it.
  void add_frame(const DeficitEstimator& estimator);

  /// Call it after new frames, while the concentrator may decide.
  std::vector<wire::UnitCommand> plan_commands(const DeficitEstimator& estimator,
                                               DecisionTurn turn);

 private:
  /// How much more the island consumes than `split_demand_mw_`.
  struct DemandError {
    double mw = 0;
    double margin_mw = 0;  ///< The error of the measurement.
  };

  std::size_t get_index(const SurplusUnit& item) const { return item.unit - grid_->units.data(); }
  int get_trip_count() const;
  DemandError measure_demand_error(const DeficitEstimator& estimator,
                                   const SurplusUnit* running) const;
  void correct_demand(const DeficitEstimator& estimator);
  bool is_presumed_tripped(const SurplusUnit& item, const DeficitEstimator& estimator);

  const Grid* grid_;
  SystemOptions options_;
  int readback_count_;    ///< From a command until every concentrator has seen it in a frame.
  SurplusIsland island_;  ///< It has no unit unless a split has left a surplus.
  std::map<std::size_t, SampleIndex> trip_indexes_;  ///< By unit: when its trip was commanded.
  /// By unit: the last sample at which its meter was heard, if a trip may have followed that.
  std::map<std::size_t, SampleIndex> heard_indexes_;
  SampleIndex split_index_ = 0;
  double split_demand_mw_ = 0;  ///< As the split was sized. `island_` has the corrected demand.
  SampleIndex planned_slot_ = -1;
  bool is_running_back_ = false;
};

}  // namespace zomara
