#pragma once

#include <cmath>

#include "common/core/options.hpp"
#include "common/core/time.hpp"

namespace zomara {

/// How a step of power shows in a bus's voltage and phase. Both are proportional to the *coupled*
/// MW, k P, where the bus's coupling k is unknown. docs/estimator.md says what depends on this law.
struct StepLaw {
  static constexpr double min_coupling = 0.3;
  static constexpr double max_coupling = 1.0;
  static constexpr double mean_coupling = (min_coupling + max_coupling) / 2;
  /// `step_reference_mw` may be wrong, by up to this ratio in either direction.
  static constexpr double wrong_scale_probability = 0.06;
  static constexpr double max_scale_error_ratio = 2;
  static constexpr double shed_voltage_ratio = 0.5;  ///< Against a loss of the same size.
  static constexpr double recovery_time_s = 0.7;

  /// The share of a voltage dip that remains after one sample period.
  static inline const double dip_decay = std::exp(-to_seconds(sample_period) / recovery_time_s);

  explicit StepLaw(const SystemOptions& options)
      : dip_pu_per_mw(0.03 / options.step_reference_mw),
        spike_hz_per_mw(5.0 / 360 / options.step_reference_mw / to_seconds(sample_period)),
        is_trusted(options.use_step_evidence) {}

  /// The relative standard deviation of each dip and of each phase shift.
  double get_tolerance() const { return is_trusted ? 0.003 : 0.4; }

  /// The standard deviation of the phase shift in the period after a step, relative to the step's.
  double get_settling_ratio() const { return is_trusted ? 0 : 0.2; }

  double dip_pu_per_mw;
  double spike_hz_per_mw;  ///< The phase shift as a mean frequency over one sample period.
  /// If false, voltage is ignored and a phase shift gives only the rough size of its step.
  bool is_trusted;
};

}  // namespace zomara
