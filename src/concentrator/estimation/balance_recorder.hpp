#pragma once

#include "concentrator/estimation/bus_residuals.hpp"

namespace zomara {

/// Turns frames into the samples of the power balance. It estimates what was not measured: the
/// readings of silent buses from their neighbours, and each unit by playback.
class BalanceRecorder {
 public:
  /// `grid` must outlive the recorder.
  BalanceRecorder(const Grid& grid, const SystemOptions& options);

  /// Call it before the first frame, and whenever an argument changes.
  void set_model(const wire::GridModel& model, const std::vector<bool>& is_online);
  void apply_telemetry(const UnitStates& states);

  /// Returns false, and records nothing, if too few buses have a usable reading.
  /// `is_upset` means that a fault drives the playback.
  bool add_frame(GridFrame frame, bool is_upset);

  /// A fault has disturbed the samples after `before_index`, and its clearing was noticed at
  /// `clearing_index`. Runs the playback through it again, with the phasors that best explain the
  /// flows at the newest sample.
  void replay_fault(SampleIndex before_index, SampleIndex clearing_index);

  /// Samples after `before_index` were missing. Measures what error that has left in the playback,
  /// from the newest `count` samples.
  void revise_gap(SampleIndex before_index, int count);

  void reject_meter(std::size_t unit, SampleIndex index) {
    units_.reject_meter(unit, index, history_);
  }

  void clear_history() { history_.clear(); }

  BalanceContext get_context() const {
    return {*grid_, *network_, trace_.get_graph(), units_, history_, network_revision_};
  }
  const BalanceHistory& get_history() const { return history_; }
  const FleetTrace& get_trace() const { return trace_; }
  const UnitSources& get_units() const { return units_; }
  UnitSources& get_units() { return units_; }

 private:
  void estimate_loads(GridFrame& frame, BalanceSample& sample);
  void estimate_rigid_response(BalanceSample& sample);
  bool replay_machines(std::span<const BusFrame> frames);
  double measure_slip(std::span<const BusFrame> frames) const;
  double measure_misfit(SampleIndex before_index) const;

  double load_change_share_ = 0;  ///< The largest recent change of the load in one sample.
  const Grid* grid_;
  SystemOptions options_;
  FleetTrace trace_;
  GridPlayback playback_;
  std::optional<LineNetwork> network_;
  std::uint64_t network_revision_ = 0;
  std::vector<std::uint32_t> open_lines_;  ///< Those that `network_` omits.
  UnitSources units_;
  BalanceHistory history_;
  std::deque<Eigen::VectorXd> sampled_loads_mw_;  ///< By bus, at the newest samples.
};

}  // namespace zomara
