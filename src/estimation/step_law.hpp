#pragma once

#include <cmath>

#include "core/options.hpp"
#include "core/time.hpp"

namespace zomara {

/// How a step of power shows in a bus's voltage and phase. Both are proportional to the *coupled*
/// MW, k P, where the bus's coupling k is unknown. docs/estimator.md says what depends on this law.
struct StepLaw {
  static constexpr double min_coupling = 0.3;
  static constexpr double max_coupling = 1.0;
  static constexpr double mean_coupling = (min_coupling + max_coupling) / 2;
  static constexpr double shed_voltage_ratio = 0.5;  ///< Against a loss of the same size.
  static constexpr double recovery_time_s = 0.7;
  static constexpr double relative_tolerance = 0.01;  ///< Standard deviation of each step.

  /// The share of a voltage dip that remains after one sample period.
  static inline const double dip_decay = std::exp(-to_seconds(sample_period) / recovery_time_s);

  explicit StepLaw(const SystemOptions& options)
      : dip_pu_per_mw(0.03 / options.step_reference_mw),
        spike_hz_per_mw(5.0 / 360 / options.step_reference_mw / to_seconds(sample_period)) {}

  double dip_pu_per_mw;
  double spike_hz_per_mw;  ///< The phase shift as a mean frequency over one sample period.
};

/// Splits voltage into a level and a dip that recovers, so that what remains is a new step.
struct VoltageTrack {
  double level_pu = 1;
  double dip_pu = 0;             ///< Relative to `level_pu`.
  double prefault_level_pu = 0;  ///< 0 outside a sag.

  /// The new dip that `voltage_pu` shows; negative for a rise.
  double get_step_pu(double voltage_pu) const {
    return 1 - voltage_pu / level_pu - dip_pu * StepLaw::dip_decay;
  }

  double get_voltage_pu() const { return level_pu * (1 - dip_pu); }
  bool is_in_sag() const { return prefault_level_pu > 0; }

  void accept_voltage(double voltage_pu) { dip_pu = 1 - voltage_pu / level_pu; }

  /// Attributes the whole step to a line fault, which moves no power.
  void start_sag(double voltage_pu) {
    prefault_level_pu = is_in_sag() ? prefault_level_pu : level_pu;
    level_pu = voltage_pu / (1 - dip_pu * StepLaw::dip_decay);
  }

  /// Sets the level toward which two successive voltages recover.
  void fit_level(double first_pu, double second_pu) {
    level_pu = (second_pu - StepLaw::dip_decay * first_pu) / (1 - StepLaw::dip_decay);
  }

  void end_sag() {
    level_pu = prefault_level_pu;
    prefault_level_pu = 0;
  }

  bool operator==(const VoltageTrack&) const = default;
};

}  // namespace zomara
