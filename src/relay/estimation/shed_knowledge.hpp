#pragma once

#include <array>
#include <optional>

#include "common/core/time.hpp"
#include "relay/estimation/gaussian.hpp"

namespace zomara {

class HypothesisBank;
struct Observation;

/// From `shed_mw` to `shed_mw + unseen_mw` had opened by `as_of`.
struct ShedConfirmation {
  GridTime as_of;
  double shed_mw = 0;
  double unseen_mw = 0;
  Gaussian measured_share;  ///< What the trace showed at `as_of`: shed load over lost generation.
  int loss_count = 0;       ///< At `as_of`.
  double later_share = 0;   ///< The sum of the steps since then.

  /// The error that does not grow with the load: that of a few feeders' tabled values.
  double get_sigma_mw() const { return std::min(0.3, 0.1 * shed_mw); }
};

/// What a relay has been told about shed load, as against what it measures.
class ShedKnowledge {
 public:
  void set_expected_shed(double expected_mw);

  /// Returns true if `get_confirmation` has changed.
  bool add_confirmation(GridTime as_of, double shed_mw, double unseen_mw);

  /// Moves to the next sample period and returns the load that should open in it.
  double advance_sample();

  /// Records how much shed load the hypotheses show at a sample.
  void record_sample(const Observation& observation, const HypothesisBank& bank);

  /// The newest confirmation, unless an older one covers clearly more of what had opened.
  const std::optional<ShedConfirmation>& get_confirmation() const { return selected_; }

 private:
  struct Measurement {
    GridTime time;
    Gaussian shed_share;
    int loss_count = 0;
    double step_sum = 0;
  };

  void record_step(double share);
  void record_measurement(GridTime time, Gaussian shed_share, int loss_count);
  Measurement& get_measurement(GridTime time);
  bool select_confirmation(ShedConfirmation confirmation);

  double expected_mw_ = 0;
  double confirmed_mw_ = 0;
  double step_sum_ = 0;
  std::array<double, 7> commanded_mw_{};        ///< By sample period, newest first.
  std::array<Measurement, 32> measurements_{};  ///< A ring, indexed by sample number.
  GridTime newest_time_;
  GridTime newest_as_of_;
  std::optional<ShedConfirmation> pending_;  ///< For a sample that has not yet arrived.
  std::optional<ShedConfirmation> selected_;
};

}  // namespace zomara
