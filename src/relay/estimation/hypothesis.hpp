#pragma once

#include <bit>
#include <memory>

#include "relay/estimation/governor_model.hpp"
#include "relay/estimation/loss.hpp"
#include "relay/estimation/onset_detector.hpp"

namespace zomara {

struct SampleEvidence {
  Observation observation;
  double change_hz = 0;         ///< The sample less the frequency at the start of the disturbance.
  double expected_shed_mw = 0;  ///< In this sample period, from the trip commands alone.
};

/// What every hypothesis needs to process one sample.
struct SampleContext : SampleEvidence {
  const OperatingPoint& point;
  const SwingDynamics& dynamics;
  const GovernorModel& governors;

  /// The standard deviation of a step that one sample measures, in coupled MW.
  double compute_step_noise_mw() const;

  /// True if a step of `coupled_mw` is larger than `limit_mw` at any coupling.
  bool is_step_above(Gaussian coupled_mw, double limit_mw) const;
};

/// How one hypothesis explains a sample, if any amount of load may have been shed in its period.
struct SampleFit {
  double log_likelihood = 0;
  double shed_probability = 0;
  Gaussian shed_mw;  ///< The posterior moments of the period's shed load, in coupled MW.
};

/// One explanation of the trace: a sequence of losses, sags and switching steps, with its filter.
struct Hypothesis {
  SwingFilter filter;
  double log_weight = 0;  ///< Not normalized.
  double weight = 1;      ///< The posterior probability, as of the last complete sample.

  std::shared_ptr<const Loss> loss;  ///< The newest; null if there is none.

  /// Bit i is set if the period i samples ago had an event other than shed load.
  std::uint32_t event_history = 0;
  /// The same for the events that moved the voltage or the phase.
  std::uint32_t step_history = 0;
  std::uint32_t edge_history = 0;  ///< The same for the edges of sags.
  int event_free_count = 0;        ///< Samples with no event since the newest loss.
  int step_free_count = 0;         ///< Those of them with no shed load either.

  bool is_in_sag = false;
  double sag_spike_hz = 0;  ///< The phase jump that the end of the sag undoes.

  SampleFit fit;  ///< Of the newest sample that has been fitted.

  /// The standard deviation, in coupled MW, of shed load that an edge may have hidden although the
  /// filter excludes it.
  double unverified_shed_mw = 0;
  std::uint32_t shed_history = 0;  ///< As `event_history`, for periods that may have had shed load.

  double shed_activity = 0;       ///< 1 when load was shed, and then decaying.
  double settling_hz = 0;         ///< The standard deviation of the next period's phase shift.
  double swing_variance_mw2 = 0;  ///< The squared steps before the newest loss, less their decay.
  double loss_swing_share = 0;    ///< The share of that loss's squared swing that remains.
  /// Moving means of the residuals of frequency and voltage, in standard deviations.
  Eigen::Array2d mean_scores = Eigen::Array2d::Zero();

  int get_loss_count() const { return loss ? loss->count : 0; }

  /// The newest event of `step_history`, whose newest period ends at `time`.
  GridTime get_last_step_time(GridTime time) const {
    return step_history != 0 ? time - std::countr_zero(step_history) * sample_period
                             : GridTime::min();
  }

  /// A relay needs three samples to decide, and a breaker at least 50 ms to open.
  bool can_have_shed(GridTime time) const {
    return loss && (time - loss->first_onset >= 80ms || !loss->has_step);
  }

  /// True if the dip of the newest loss recovers by more than the noise in `sample_count` periods.
  bool is_recovery_visible(const Observation& observation, const StepLaw& law,
                           int sample_count) const;

  /// True if voltage and phase have followed `StepLaw` since the newest loss, for long enough to
  /// exclude a sag with gradual edges.
  bool has_step_signature(const Observation& observation, const StepLaw& law) const;

  /// True if there is no loss, and frequency has moved with no step, as when a unit starts.
  bool has_imbalance(const SwingDynamics& dynamics) const;

  /// The onset of the newest loss that has measurably changed the balance. There must be a loss.
  GridTime get_last_onset(const TableSummary& table) const;

  /// There must be a loss.
  ShedShare compute_shed_share() const;

  double get_missing_mw() const {
    return std::max(filter.get_mean(SwingFilter::lost_mw) - filter.get_mean(SwingFilter::shed_mw),
                    0.0);
  }

  /// The squared steps whose swing has not yet decayed.
  double get_swing_variance_mw2() const {
    return swing_variance_mw2 + loss_swing_share * square(filter.get_mean(SwingFilter::onset_mw));
  }
};

/// The hypothesis that nothing has happened.
Hypothesis make_quiet_hypothesis(const SwingDynamics& dynamics, const Baseline& baseline,
                                 double frequency_noise_hz);

/// Advances the filter by one sample period, without any step in that period.
void predict_period(const SampleContext& context, Hypothesis& hypothesis);

Innovation compute_innovation(const SampleContext& context, const SwingFilter& filter);

/// Allows for a change of frequency that began before the newest period and went unnoticed.
void allow_earlier_change(double sigma_hz, SwingFilter& filter);

}  // namespace zomara
