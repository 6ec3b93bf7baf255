#pragma once

#include "model/trace/jump_detector.hpp"
#include "model/trace/swing_model.hpp"

namespace zomara {

/// A jump at a bus that may be a fault, a loss or both.
struct Disturbance {
  SampleIndex onset_index = to_sample_index(distant_past);
  /// The first sample after the jumps that may belong to its fault.
  SampleIndex clear_index = onset_index;
  /// The samples before this one are steady. It is earlier than the onset in a series of events.
  SampleIndex series_index = onset_index;

  /// Whether a second jump has followed the first, which disturbs `jump_count` samples.
  bool has_cleared(int jump_count) const { return clear_index - onset_index > jump_count + 1; }
};

/// The lowest and the highest of some values. Both are 0 if there is none.
struct ValueRange {
  double low = 0;
  double high = 0;

  double get_width() const { return high - low; }
};

/// One bus's recent samples, and the measurements of them that need no explanation of an event.
class BusMonitor {
 public:
  explicit BusMonitor(const SystemOptions& options)
      : schedule_(options),
        undervoltage_pu_(options.undervoltage_pu),
        detector_(schedule_.jump_count) {}

  // Each `index` is later than the newest. `load_mw` is the feeder's, or 0 if that is unknown.
  void add_sample(SampleIndex index, double deviation_hz, double voltage_pu, double load_mw = 0);
  void add_blocked_sample(SampleIndex index, double voltage_pu);

  const ShedSchedule& get_schedule() const { return schedule_; }
  const Trace& get_trace() const { return trace_; }
  SampleIndex get_now() const { return trace_.get_newest_index(); }

  // The noise before the newest sample.
  double get_frequency_sigma_hz() const { return frequency_sigma_hz_; }
  double get_voltage_sigma_pu() const { return voltage_sigma_pu_; }

  /// The recent samples below the steady band. The crest of a swing only lowers the count.
  int get_low_count() const { return low_count_; }

  /// The newest sample that a fault blocked, or at which the voltage rose as when one clears.
  SampleIndex get_clearing_index() const { return clearing_index_; }

  /// The newest. A shed begins none while the bus is still disturbed.
  const Disturbance& get_disturbance() const { return disturbance_; }

  /// The first sample after the newest jump of any kind.
  SampleIndex get_smooth_index() const { return abrupt_index_ - 1; }

  /// The first sample after the newest gap that could hide a whole shed.
  SampleIndex get_resumption_index() const { return resumption_index_; }

  /// The median frequency of the samples through `last` that one jump of phase cannot move. It is
  /// NaN if none of them is valid.
  double find_level_hz(SampleIndex last) const {
    return find_level(&TracePoint::deviation_hz, last);
  }
  double get_level_hz() const { return find_level_hz(get_now()); }

  /// The range of the levels of `member` from `first` to `last`, which are medians as above.
  ValueRange find_level_range(float TracePoint::*member, SampleIndex first, SampleIndex last) const;

  /// Whether machines swung in the second before `onset`. A steady rise or fall is no swing.
  bool was_swinging_before(SampleIndex onset) const;

  /// The last sample from `oldest` on whose level is within `margin_hz` of the highest.
  SampleIndex find_fall_start(SampleIndex oldest, double margin_hz) const;

  /// The first jump from `oldest` on that looks like a shed, which advances the phase and raises
  /// the voltage. A swing does neither abruptly.
  std::optional<SampleIndex> find_shed_jump(SampleIndex oldest) const;

  /// The deficit that inertia, governors and load damping cover from `first` to `last`. A tapered
  /// window suppresses swings. It is 0 if no sample is valid.
  double measure_imbalance_mw(const SwingModel& model, SampleIndex first, SampleIndex last) const;

  /// About the amplitude of the swings between machines, from `first` to `last`.
  double measure_swing_hz(SampleIndex first, SampleIndex last) const;

 private:
  double find_level(float TracePoint::*member, SampleIndex last) const;

  /// How far `member` has left the line of the samples before the jump at `index`, by `last`.
  double measure_kink(float TracePoint::*member, SampleIndex index, SampleIndex last) const;
  void detect_pause(SampleIndex index);
  void track_disturbance();

  ShedSchedule schedule_;
  double undervoltage_pu_;
  JumpDetector detector_;
  Trace trace_;
  Disturbance disturbance_;
  SampleIndex abrupt_index_ = to_sample_index(distant_past);  ///< Of a large second difference.
  double frequency_sigma_hz_ = 0;
  double voltage_sigma_pu_ = 0;
  int low_count_ = 0;
  SampleIndex valid_index_ = to_sample_index(distant_past);  ///< The newest that was not blocked.
  SampleIndex clearing_index_ = to_sample_index(distant_past);
  SampleIndex resumption_index_ = to_sample_index(distant_past);
};

}  // namespace zomara
