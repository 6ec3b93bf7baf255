#pragma once

#include <deque>

#include "concentrator/estimation/bus_comparison.hpp"
#include "concentrator/estimation/interruption_filter.hpp"
#include "concentrator/estimation/oscillation_filter.hpp"
#include "model/trace/bus_weights.hpp"
#include "model/trace/jump_detector.hpp"
#include "model/trace/swing_model.hpp"

namespace zomara {

/// A frame with no missing value. Each voltage is relative to its bus's usual one.
struct FleetFrame : BusFrame {
  std::vector<bool> is_missing;  ///< By bus: it has no reading, even at low voltage.
  /// What drives the machines. It includes readings at low voltage too.
  BusFrame phasors;
  std::vector<float> angles_rad;  ///< By bus, against the load's mean and from an arbitrary start.
  float lowest_hz = 0;
  float median_hz = 0;
};

/// After a longer outage, the governors' response in it cannot be interpolated.
inline constexpr int max_outage_count = count_samples(3s);

/// Inverters stop below 0.9 pu, perhaps at a bus that has no relay.
inline constexpr double fault_voltage_ratio = 0.92;

/// R/X of a subtransmission line.
inline constexpr float typical_resistance_ratio = 0.15F;

/// `items` ascend by their member `index`. Returns null if none has `index`.
template <typename Item>
const Item* find_by_index(const std::deque<Item>& items, SampleIndex index) {
  const auto item = std::ranges::lower_bound(items, index, {}, &Item::index);
  return item != items.end() && item->index == index ? &*item : nullptr;
}

/// The recent frames, and what they show about the grid as a whole.
class FleetTrace {
 public:
  static constexpr std::size_t max_frame_count = count_samples(8s);

  /// `grid` must outlive the object.
  FleetTrace(const Grid& grid, const SystemOptions& options);

  /// Call it before the first frame, and whenever either argument changes.
  void set_weights(const wire::GridModel& model, const std::vector<bool>& is_online);

  /// Returns false, and keeps nothing, if too few buses have a valid reading.
  bool add_frame(BusFrame frame);

  /// The frequency of the centre of inertia, and the voltage of the load. A jump is one that most
  /// buses saw.
  const Trace& get_means() const { return means_; }

  /// The mean frequency, less any phase jump.
  double get_sustained_deviation_hz() const {
    return find_sustained_deviation_hz(means_.get_newest_index());
  }

  /// The same, as of sample `last`.
  double find_sustained_deviation_hz(SampleIndex last) const;

  /// The frequency that two buses have stayed below for longer than a phase jump lasts.
  double get_lowest_deviation_hz() const;

  /// How far the lowest bus has been below the mean in the last swing.
  double measure_spread_hz() const;

  /// How far an oscillation of the last 8 s may take the mean frequency.
  double measure_oscillation_hz() const;

  bool has_relay(std::size_t bus) const { return has_relay_[bus]; }

  /// The highest deviation within half a period of the slowest swing, or 0.
  double measure_crest_hz() const;

  /// Whether frequency is no lower than the trough after that crest, in an oscillation that grows.
  bool is_in_trough() const { return -get_sustained_deviation_hz() < 2 * measure_crest_hz(); }

  /// Whether the readings of `bus` are ignored, because they contradict the other buses.
  bool is_excluded(std::size_t bus) const { return comparison_.is_excluded(bus); }

  const BusGraph& get_graph() const { return *graph_; }
  const FleetFrame* find_frame(SampleIndex index) const { return find_by_index(frames_, index); }

  /// The oldest frame from `index`, which is at most the newest.
  SampleIndex find_next_index(SampleIndex index) const {
    return std::ranges::lower_bound(frames_, index, {}, &FleetFrame::index)->index;
  }

  /// The error that one sample's noise adds to the export of `bus`.
  double estimate_export_noise_mw(std::size_t bus) const;

 private:
  bool detect_jump(const BusFrame& frame);

  void add_means(const FleetFrame& frame, bool is_jump);

  const Grid* grid_;
  double undervoltage_pu_;
  int jump_count_;
  std::vector<bool> has_relay_;  ///< By bus.
  std::optional<BusGraph> graph_;
  std::optional<BusWeights> weights_;
  std::vector<float> usual_voltages_pu_;  ///< By bus, or NaN before its first reading.
  std::deque<FleetFrame> frames_;
  Trace means_;
  InterruptionFilter interruptions_;
  OscillationFilter oscillation_;
  BusComparison comparison_;
  JumpDetector detector_;
  double common_voltage_pu_ = 0;
  double previous_change_pu_ = 0;
  double curvature_scale_hz_ = 0;
  double jump_curvature_hz_ = 0;   ///< The largest of the newest jump.
  bool is_jump_isolated_ = false;  ///< It cannot be the clearing of a fault.
  SampleIndex quorum_index_ = 0;   ///< The newest sample with readings from a third of the buses.
  SampleIndex jump_index_ = to_sample_index(distant_past);
};

}  // namespace zomara
