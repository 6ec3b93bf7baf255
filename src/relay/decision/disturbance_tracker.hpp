#pragma once

#include <vector>

#include "model/trace/jump_detector.hpp"
#include "model/trace/trace.hpp"

namespace zomara {

/// Keeps one relay's trace and finds the jumps at which a disturbance begins. It sizes nothing, so
/// its cost for each sample is small and constant.
class DisturbanceTracker {
 public:
  explicit DisturbanceTracker(const SystemOptions& options)
      : jump_count_(ShedSchedule(options).jump_count), detector_(jump_count_) {}

  /// Takes a sample that supervision has not blocked.
  void add_sample(SampleIndex index, double deviation_hz, double voltage_pu);

  /// Whether frequency is below its level before a recent jump.
  bool has_falling_onset() const;

  /// Whether the samples of one jump through `last` are identical, as a frozen meter's are.
  bool is_frozen(SampleIndex last) const;

  const Trace& get_trace() const { return trace_; }
  double get_noise_hz() const { return detector_.get_frequency_sigma_hz(); }
  SampleIndex get_last_jump_index() const { return last_jump_index_; }

  /// The first of the newest jumps that followed each other within the duration of a line fault,
  /// or during one fall of frequency.
  SampleIndex get_first_jump_index() const { return first_jump_index_; }

 private:
  struct Onset {
    SampleIndex index = 0;
    double threshold_hz = 0;  ///< The level before the jump, less the noise.
  };

  void add_onset(SampleIndex index, double noise_hz);

  int jump_count_;
  JumpDetector detector_;
  Trace trace_;
  SampleIndex first_jump_index_ = to_sample_index(distant_past);
  SampleIndex last_jump_index_ = to_sample_index(distant_past);
  std::vector<Onset> onsets_;
};

}  // namespace zomara
