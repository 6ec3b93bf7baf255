#pragma once

#include <memory>

#include "model/trace/trace.hpp"
#include "relay/local/loss_prior.hpp"

namespace zomara {

/// Wandering load rarely moves frequency further within `ShedSchedule::max_fault_count` samples.
inline constexpr double max_wander_hz = 0.015;

/// The fall of frequency in that many samples through `last`. It is NaN if either end is missing.
/// After a larger one than `max_wander_hz`, a filter also tries each onset in that time.
double measure_recent_fall_hz(const Trace& trace, SampleIndex last);

/// Explains one bus's trace from a jump on. Losses, short circuits and line openings compete, each
/// at every onset near a jump and with every time of its shed or clearing, and so does a plain
/// swing.
class LossFilter {
 public:
  /// `trace` has a valid sample at `jump_index`.
  LossFilter(LossPrior prior, const Trace& trace, SampleIndex jump_index);
  ~LossFilter();

  /// Reads the samples that `trace` has gained.
  void read_samples(const Trace& trace);

  LossBelief compute_belief() const;

  /// False once no event explains the trace, or the best explanation's response has ended.
  bool is_active() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace zomara
