#pragma once

#include <span>

#include "model/trace/trace.hpp"

namespace zomara {

/// What turns a trace into MW.
struct SwingScale {
  int jump_count = 0;  ///< As in `ShedSchedule`.
  double load_mw = 0;
  double nominal_hz = 0;
  double usual_voltage_pu = 1;
  /// The governors' response for each sample from the trace's oldest, if it is known.
  std::span<const float> governors_mw;
};

/// The imbalance that windows of a trace show by the swing equation. It needs no response model and
/// no power balance, so it checks what those have estimated.
class SwingEvidence {
 public:
  /// No window may begin before `first_index`. `trace` is not empty.
  SwingEvidence(const Trace& trace, SampleIndex first_index, const SwingScale& scale);

  /// The deviation less any phase jump, or NaN if the sample is missing.
  double get_level_hz(SampleIndex index) const { return levels_hz_[index - first_index_]; }

  /// The mean over the `count` samples until `last`, whose deviation is `last_hz`, for an `inertia`
  /// in MW for each Hz/s. It is NaN if either end of the window is missing.
  double measure_imbalance_mw(SampleIndex last, int count, double last_hz, double inertia) const;

  /// Calls `visit(last, count)` for the windows that end at `min_last` or later. Each outlasts a
  /// phase jump, and their lengths double up to `max_count`.
  template <typename Visitor>
  void visit_windows(SampleIndex min_last, int max_count, Visitor visit) const {
    for (int count = 2 * jump_count_ + 1; count <= max_count; count *= 2) {
      for (SampleIndex last = std::max(min_last, first_index_ + count);
           last < first_index_ + std::ssize(levels_hz_); ++last) {
        visit(last, count);
      }
    }
  }

 private:
  SampleIndex first_index_;
  int jump_count_;
  std::vector<double> levels_hz_;
  /// The running sum of what governors, voltage and frequency have taken over.
  std::vector<double> response_sums_mw_;
};

/// The largest loss whose phase jump `trace` may show at sample `onset`. A sag or a drop of load at
/// the same time can reverse the jump, so one in either direction counts.
double bound_jump_mw(const Trace& trace, SampleIndex onset, int jump_count, double inertia);

}  // namespace zomara
