#pragma once

#include <deque>

#include "concentrator/incident/frame_assembler.hpp"
#include "model/trace/bus_weights.hpp"
#include "model/trace/jump_detector.hpp"
#include "model/trace/power_balance.hpp"

namespace zomara {

/// The recent frames, and what they show about the grid as a whole.
class FleetTrace {
 public:
  /// `grid` must outlive the object.
  FleetTrace(const Grid& grid, const SystemOptions& options);

  /// Call it before the first frame, and whenever either argument changes.
  void set_weights(const wire::GridModel& model, const std::vector<bool>& is_online);

  /// Returns false, and ignores the frame, if too few buses have a reading.
  bool add_frame(BusFrame frame);

  /// The frequency of the centre of inertia, and the voltage of the load. A jump is one that most
  /// buses saw.
  const Trace& get_means() const { return means_; }

  /// The frequency that two buses have stayed below for longer than a phase jump lasts.
  double get_lowest_deviation_hz() const;

  /// How far the lowest bus has been below the mean in the last swing.
  double measure_spread_hz() const;

  /// How far the mean frequency has fallen since `onset`, beyond what a phase jump alone explains.
  double measure_fall_hz(SampleIndex onset) const;

  /// Whether the means have moved no more than load switching moves them, from `first` to `last`.
  bool is_undisturbed(SampleIndex first, SampleIndex last) const;

  /// Whether some bus's voltage fell as far from `first` to `last` as makes inverters stop.
  bool has_fault(SampleIndex first, SampleIndex last) const;

  /// The output of the size filter for a loss at `onset`, if its samples are nearly complete.
  std::optional<double> apply_size_filter(const wire::GridModel& model, SampleIndex onset) const;

  /// For each sample from `first`, how much more each bus exports than at `before`. It is empty if
  /// a frame is missing.
  std::vector<std::vector<float>> compute_export_changes(SampleIndex before,
                                                         SampleIndex first) const;

  /// Whether a change of export at `source` appears at `bus`, as it does next to a bus with no
  /// reading.
  bool is_seen_at(BusId source, std::size_t bus) const;

  /// Sets `line_loss_mw` of each of `terms`, which end at the newest sample. Bus angles follow from
  /// their frequencies, and `injections_mw` are those of the present.
  void add_line_losses(const std::vector<double>& injections_mw,
                       std::vector<BalanceTerms>& terms) const;

 private:
  struct Frame : BusFrame {
    std::vector<bool> is_missing;  ///< By bus. Such a value is interpolated.
    std::vector<float>
        raw_hz;  ///< By bus. It includes readings at low voltage, which keep the angle.
    float lowest_hz = 0;
  };

  std::vector<std::vector<float>> integrate_angles(SampleIndex first) const;
  bool detect_jump(const BusFrame& frame);
  const Frame* find_frame(SampleIndex index) const;
  void add_means(const Frame& frame, bool is_jump);

  const Grid* grid_;
  double undervoltage_pu_;
  int jump_count_;
  std::vector<bool> has_relay_;  ///< By bus.
  std::optional<BusGraph> graph_;
  std::optional<BusWeights> weights_;
  std::deque<Frame> frames_;
  Trace means_;
  JumpDetector detector_;
  double common_voltage_pu_ = 0;
  double curvature_scale_hz_ = 0;
  SampleIndex jump_index_ = to_sample_index(distant_past);
};

}  // namespace zomara
