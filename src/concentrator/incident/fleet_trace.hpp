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

  /// The output of the size filter for a loss at `onset`, if its samples are nearly complete.
  std::optional<double> apply_size_filter(const wire::GridModel& model, SampleIndex onset) const;

  /// Sets `line_loss_mw` of each of `terms`, which end at the newest sample. Bus angles follow from
  /// their frequencies, and `injections_mw` are those of the present.
  void add_line_losses(const std::vector<double>& injections_mw,
                       std::vector<BalanceTerms>& terms) const;

 private:
  struct Frame : BusFrame {
    std::vector<bool> is_missing;  ///< By bus. Such a value is interpolated.
    float lowest_hz = 0;
  };

  bool detect_jump(const BusFrame& frame);
  const Frame* find_frame(SampleIndex index) const;
  void add_means(const Frame& frame, bool is_jump);

  const Grid* grid_;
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
