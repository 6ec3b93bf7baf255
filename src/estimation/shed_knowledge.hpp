#pragma once

#include <array>
#include <span>

#include "estimation/deficit_estimate.hpp"
#include "estimation/hypothesis.hpp"

namespace zomara {

/// What a relay has been told about shed load, as against what it measures.
class ShedKnowledge {
 public:
  /// From `shed_mw` to `shed_mw + unseen_mw` had opened by `as_of`.
  struct Confirmation {
    GridTime as_of;
    double shed_mw = 0;
    double unseen_mw = 0;
  };

  void set_expected_shed(double expected_mw);

  /// Returns false if it adds nothing.
  bool add_confirmation(const Confirmation& confirmation);

  /// Moves to the next sample period and returns the load that should open in it.
  Gaussian advance_sample();

  /// Writes the posteriors of `estimate`, conditioned on the confirmed load. Successive
  /// confirmations share their errors, so they never enter the filters themselves.
  void write_posteriors(std::span<const Hypothesis> hypotheses, GridTime time,
                        double extra_relative_sigma, DeficitEstimate& estimate) const;

 private:
  Confirmation select_confirmation(const Hypothesis& hypothesis, GridTime time) const;

  double expected_mw_ = 0;
  std::array<double, 7> commanded_mw_{};         ///< By sample period, newest first.
  std::array<Confirmation, 4> confirmations_{};  ///< Newest first.
};

}  // namespace zomara
