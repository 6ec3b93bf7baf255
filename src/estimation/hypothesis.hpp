#pragma once

#include <optional>

#include "estimation/governor_model.hpp"
#include "estimation/onset_detector.hpp"
#include "estimation/swing_filter.hpp"

namespace zomara {

struct SampleEvidence {
  Observation observation;
  double change_hz = 0;       ///< The sample less the frequency at the start of the disturbance.
  Gaussian expected_shed_mw;  ///< In this sample period, from the trip commands alone.
  /// If the three newest voltages recover toward one level: that track, as of the previous sample.
  std::optional<VoltageTrack> smooth_voltage;
  /// The coupled MW by which voltage departed from a smooth recovery.
  double roughness_mw = 0;
  double rise_mw = 0;  ///< The coupled MW by which voltage rose faster than a dip recovers.
  double max_hidden_loss_mw = 0;
};

/// What every hypothesis needs to process one sample.
struct SampleContext : SampleEvidence {
  const OperatingPoint& point;
  const SwingDynamics& dynamics;
  const GovernorModel& governors;
};

/// One explanation of the trace: a sequence of losses, sags and shed load, with its filter.
struct Hypothesis {
  static constexpr std::size_t shed_history_size = 8;

  SwingFilter filter;
  double log_weight = 0;
  double weight = 1;  ///< The posterior probability, as of the last complete sample.

  /// Empty if this hypothesis holds that the voltage does not follow `StepLaw`.
  std::optional<VoltageTrack> voltage;

  GridTime last_edge_time;           ///< Of a sag, which can hide a step of power.
  bool has_unmeasured_shed = false;  ///< Long after the newest loss.
  bool has_coupling = false;         ///< A loss has tied `inverse_coupling` to the frequency trace.
  /// The coupled MW shed in each of the newest sample periods, newest first.
  std::array<float, shed_history_size> recent_shed_mw{};

  int loss_count = 0;
  GridTime onset;
  GridTime last_onset;
  std::optional<UnitId> last_unit;
  bool has_multiple_trip = false;  ///< Several units at once, which `tripped_units` omits.
  UnitSet tripped_units = 0;
  double commitment_sigma = 0;     ///< `OperatingPoint::compute_commitment_sigma` of those units.
  double tripped_governor_mw = 0;  ///< What those units had added; it is part of `lost_mw`.
  double last_loss_share = 0;      ///< Of `lost_mw`.
  double largest_loss_share = 0;   ///< Of `lost_mw`.

  /// Samples since the newest loss in which voltage recovered measurably, as it should.
  int recovery_sample_count = 0;

  double swing_variance_mw2 = 0;  ///< The squared steps whose swing has not yet decayed.
  double mean_score = 0;          ///< A moving mean of residuals, in standard deviations.

  /// True if voltage has followed `StepLaw` in two of three samples since the newest loss.
  bool has_step_signature(GridTime time) const {
    return recovery_sample_count >= 2 &&
           3 * recovery_sample_count * sample_period >= 2 * (time - last_onset);
  }

  /// A relay needs three samples to decide, and a breaker at least 50 ms to open.
  bool can_have_shed(GridTime time) const { return loss_count > 0 && time - onset >= 80ms; }

  double get_missing_mw() const {
    return std::max(filter.get_mean(SwingFilter::lost_mw) - filter.get_mean(SwingFilter::shed_mw),
                    0.0);
  }

  double get_governor_mw(const GovernorModel& governors) const {
    return governors.get_response_mw(tripped_units) + tripped_governor_mw;
  }
};

/// The hypothesis that nothing has happened.
Hypothesis make_quiet_hypothesis(const OperatingPoint& point, const Baseline& baseline,
                                 double frequency_noise_hz);

/// Advances the filter by one sample period, without any step in that period.
void predict_period(const SampleContext& context, Hypothesis& hypothesis);

/// The step that the sample's voltage shows, in coupled MW; positive for a loss.
double measure_step_mw(const SampleContext& context, const VoltageTrack& voltage);

/// The phase shift that would explain the sample, as a mean frequency over one period.
Gaussian measure_spike_hz(const SampleContext& context, const Hypothesis& hypothesis);

/// How well shed load or nothing at all explains a sample.
struct RoutineFit {
  double score = 0;  ///< The frequency residual in standard deviations.
  double mean_score = 0;
  bool is_voltage_plausible = true;

  bool is_frequency_low() const;
  bool is_frequency_plausible() const;
  bool is_plausible() const { return is_voltage_plausible && is_frequency_plausible(); }
};

RoutineFit assess_routine_fit(const SampleContext& context, const Hypothesis& hypothesis);

/// Applies the period's step as shed load or switching.
void apply_routine_step(const SampleContext& context, Hypothesis& hypothesis);

/// Applies shed load that the voltage did not measure.
void apply_unmeasured_shed(const SampleContext& context, Gaussian shed_mw, Hypothesis& hypothesis);

/// Applies `coupled_mw` of shed load that the voltage measured.
void apply_measured_shed(const SampleContext& context, Gaussian coupled_mw, Hypothesis& hypothesis);

void allow_phase_shift(double sigma_hz, Hypothesis& hypothesis);

/// Allows for a change of frequency that began before the newest period and went unnoticed.
void allow_earlier_change(double sigma_hz, Hypothesis& hypothesis);

/// Completes the sample: conditions the filter on its frequency, and updates `log_weight`.
void update_with_frequency(const SampleContext& context, Hypothesis& hypothesis);

}  // namespace zomara
