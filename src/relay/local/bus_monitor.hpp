#pragma once

#include "model/trace/jump_detector.hpp"
#include "model/trace/swing_model.hpp"

namespace zomara {

/// One bus's recent samples, and the measurements of them that need no explanation of an event.
class BusMonitor {
 public:
  explicit BusMonitor(const ShedSchedule& schedule)
      : schedule_(schedule), detector_(schedule.jump_count) {}

  void add_sample(SampleIndex index, double deviation_hz, double voltage_pu);

  const ShedSchedule& get_schedule() const { return schedule_; }
  const Trace& get_trace() const { return trace_; }
  SampleIndex get_now() const { return trace_.get_newest_index(); }

  // The noise before the newest sample.
  double get_frequency_sigma_hz() const { return frequency_sigma_hz_; }
  double get_voltage_sigma_pu() const { return voltage_sigma_pu_; }

  /// The recent samples below the steady band. The crest of a swing only lowers the count.
  int get_low_count() const { return low_count_; }

  /// The newest sample at which the voltage rose as it does when a fault clears.
  SampleIndex get_clearing_index() const { return clearing_index_; }

  /// The median frequency of the samples through `last` that one jump of phase cannot move. It is
  /// NaN if none of them is valid.
  double find_level_hz(SampleIndex last) const;
  double get_level_hz() const { return find_level_hz(get_now()); }

  /// The deficit that inertia, governors and load damping cover from `first` to `last`. A tapered
  /// window suppresses swings. It is 0 if no sample is valid.
  double measure_imbalance_mw(const SwingModel& model, SampleIndex first, SampleIndex last) const;

 private:
  ShedSchedule schedule_;
  JumpDetector detector_;
  Trace trace_;
  double frequency_sigma_hz_ = 0;
  double voltage_sigma_pu_ = 0;
  int low_count_ = 0;
  SampleIndex clearing_index_ = to_sample_index(distant_past);
};

}  // namespace zomara
