#pragma once

#include <optional>

#include "relay/estimation/hypothesis.hpp"

namespace zomara {

namespace wire {
class FleetStep;
}

/// The voltage step of an incident's first loss, at this bus and across the fleet. Their quotient
/// measures this bus's coupling.
class FirstStep {
 public:
  /// `best` is the most probable hypothesis after the sample at `time`.
  void record_sample(GridTime time, const Hypothesis& best, const StepLaw& law);

  /// Returns true if `compute_mw_per_coupled_mw` may have changed.
  bool add_fleet_step(const wire::FleetStep& step);

  /// 0 unless the step is precise and no sag or gap may have added to it.
  double get_own_mw() const { return own_mw_; }

  /// The reciprocal of the coupling, if `StepLaw` has the right scale.
  std::optional<Gaussian> compute_mw_per_coupled_mw() const;

 private:
  GridTime onset_;
  double own_mw_ = 0;
  bool is_verified_ = false;  ///< The dip has recovered as that of a loss does.
  double fleet_mw_ = 0;
  std::uint32_t bus_count_ = 0;
};

}  // namespace zomara
