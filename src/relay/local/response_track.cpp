#include "relay/local/response_track.hpp"

#include <numbers>

namespace zomara {
namespace {

/// At each sample, wandering load moves the slope of frequency by this many Hz a sample, and the
/// voltage by this many per unit.
constexpr float wander_sigma = 5e-5F;

/// A swing keeps its curvature for about a quarter of its period, which is this correlation between
/// samples.
constexpr float swing_correlation = 0.93F;

// With a drift above 1, the baselines swing smoothly by the first share of that times the wander,
// and at random by the second.
constexpr float smooth_drift_share = 0.5F;
constexpr float random_drift_share = 0.1F;

/// What the factors omit is a smooth curve with this correlation between samples. Only in a jump of
/// phase is it independent.
constexpr float residual_correlation = 0.97F;

/// The share of a trained residual that the plant shows. Training widens every range of the plant.
constexpr float residual_share = 0.7F;

/// A response is linear in the size up to this many standard deviations of the simulated sizes.
constexpr float max_size_score = 2.5;

// The errors of a shed against the simulated one, as its states describe them. Failed relays make
// it smaller than the loss, and breakers open at any time within a sample.
constexpr float mean_shed_error = -0.1F;
constexpr float shed_sigma = 0.15F;
constexpr float timing_sigma = 0.5F;
constexpr float spread_sigma = 0.2F;
constexpr float late_sigma = 0.05F;

/// Of a shed's curvature in time, this share is an error that its timing and spread do not cover.
constexpr float pulse_error_share = 0.15F;

/// The drift that the opening of a line leaves after a fault.
constexpr float opened_line_drift = 15;

/// Later rounds open within about this time of the first.
constexpr int late_count = count_samples(300ms);

// The probability that a value is an outlier, and what that gains after another. A jump lasts three
// samples, and about one in a few hundred samples near an event begins one.
constexpr float outlier_prior = 0.003F;
constexpr float repeated_outlier_prior = 0.6F;

/// Local switching steps the voltage by up to 1%, so a larger unexplained step is a fault.
constexpr float max_switching_pu = 0.012F;

/// Noise passes this many standard deviations of a change about once in a few hundred samples.
constexpr float rough_sigmas = 2.7F;

/// A jump of phase disturbs this many samples, with the spread of the breakers.
constexpr int pulse_count = 4;

auto get_loadings(const SignatureRow& row) {
  using Loadings = Eigen::Matrix<std::int8_t, factor_count, 1>;
  return row.scale.get_value() * Loadings::Map(row.loadings.data()).cast<float>();
}

float square(float value) { return value * value; }

/// The source's size as a value of the response's first factor.
float compute_size_score(const EventSource& source) {
  return std::clamp<float>(
      (source.size.mean_mw - source.hypothesis->mean_mw()) / source.hypothesis->sigma_mw(),
      -max_size_score, max_size_score);
}

/// The densities of an error as an ordinary one and as an outlier, each times its probability.
struct ErrorDensity {
  ErrorDensity(float error, float variance, float roughness, float previous_outlier_probability)
      : tail(1 + square(error) / (5 * variance)) {
    // Student's distribution with 5 degrees of freedom, and Cauchy's.
    constexpr float student_peak = 0.3796F;
    const float prior = outlier_prior + repeated_outlier_prior * previous_outlier_probability;
    const float scale = std::max(roughness, std::sqrt(variance));
    const float outlier =
        prior * scale / (std::numbers::pi_v<float> * (square(scale) + square(error)));
    total = outlier + (1 - prior) * student_peak / (std::sqrt(variance) * tail * tail * tail);
    outlier_probability = outlier / total;
  }

  float tail;
  float total = 0;
  float outlier_probability = 0;
};

}  // namespace

TrackSample::TrackSample(const Trace& trace, SampleIndex sample_index,
                         const std::array<float, 2>& sigmas)
    : index(sample_index),
      values{trace.get_point(index).deviation_hz, std::log(trace.get_point(index).voltage_pu)},
      noise(sigmas),
      roughness(sigmas),
      is_valid(trace.get_point(index).is_valid()) {
  for (SampleIndex last = index - pulse_count + 2; last <= index; ++last) {
    const auto get_hz = [&](int age) { return trace.get_point(last - age).deviation_hz; };
    // After a gap, a value may have moved by 1 Hz or 1 pu.
    const float curvature_hz = std::fmin(std::abs(get_hz(0) - 2 * get_hz(1) + get_hz(2)), 1.0F);
    const float step_pu =
        std::abs(trace.get_point(last).voltage_pu - trace.get_point(last - 1).voltage_pu);
    roughness = {std::max(roughness[0], curvature_hz), std::max(roughness[1], step_pu)};
    is_rough = square(curvature_hz) > 6 * square(rough_sigmas * noise[0]) ||
               square(step_pu) > 2 * square(rough_sigmas * noise[1]);
  }
}

ResponseTrack::ResponseTrack(const TrackSample& first) {
  mean_[level_state] = first.values[0];
  mean_[voltage_state] = first.values[1];
  // These are wide: 0.1 Hz, 3% and 0.5 Hz/s.
  covariance_.setZero();
  covariance_.diagonal().segment<3>(level_state) << 1e-2F, 1e-3F, 1e-4F;
}

void ResponseTrack::start_event(const EventSource& source, SampleIndex index) {
  source_ = &source;
  onset_index_ = index;
  score += source.log_prior;
  size_score_ = compute_size_score(source);
  covariance_.diagonal().head<factor_count>().setConstant(square(source.spread));
  covariance_(0, 0) = square(source.size.sigma_mw / source.size.mean_mw);
  covariance_.diagonal().segment<2>(residual_state).setConstant(square(residual_share));
  // The ratio is exact only for the centre of inertia.
  covariance_(rocof_state, rocof_state) = square((source.rocof_ratio - 1) / 2);
}

void ResponseTrack::set_outcome(EventOutcome outcome, SampleIndex index) {
  outcome_ = outcome;
  outcome_index_ = index;
  const bool is_shed = is_loss(*source_->hypothesis) && outcome == EventOutcome::answered;
  mean_[share_state] = is_shed ? mean_shed_error : 0;
  covariance_.diagonal().segment<4>(share_state) << square(is_shed ? shed_sigma : late_sigma),
      square(timing_sigma), square(spread_sigma), square(late_sigma);
  if (!is_loss(*source_->hypothesis) && outcome == EventOutcome::other) {
    // The line's opening steps the voltage and starts a swing, neither of which was simulated.
    drift_ = std::max(drift_, opened_line_drift);
    outlier_probability_ = 1;
    covariance_(voltage_state, voltage_state) += square(max_switching_pu);
    covariance_(slope_state, slope_state) += square(4 * opened_line_drift * wander_sigma);
  }
}

float ResponseTrack::get_mean(const SignatureRow& row) const {
  return row.mean + row.scale.get_value() * row.loadings[0] * size_score_;
}

ResponseTrack::Prediction ResponseTrack::predict_response(SampleIndex index, int channel) const {
  const IncidentResponse& response = *source_->response;
  const SignatureRow& first = response.loss[2 * (index - onset_index_) + channel];
  Prediction result{get_mean(first)};
  result.loadings.head<factor_count>() = get_loadings(first);
  float residual = first.residual.get_value();
  bool is_pulse = index - onset_index_ < pulse_count - 1;
  if (outcome_ != EventOutcome::none) {
    const bool is_return = outcome_ == EventOutcome::other && is_loss(*source_->hypothesis);
    const IncidentResponse::Rows& rows = is_return ? response.loss : response.shed;
    const float sign = is_return ? -1 : 1;
    const SampleIndex age = index - outcome_index_;
    const auto get_second = [&](int offset) {
      return age + offset < 0 ? 0 : sign * get_mean(rows[2 * (age + offset) + channel]);
    };
    const float value = get_second(0);
    float late_value = 0;
    for (int part = 2; part <= 5; ++part) {
      late_value += get_second(-late_count * part / 5) / 4;
    }
    result.mean += value;
    result.loadings.head<factor_count>() += sign * get_loadings(rows[2 * age + channel]);
    result.loadings.segment<4>(share_state) << value, (get_second(1) - get_second(-1)) / 2,
        get_second(1) - 2 * value + get_second(-1), late_value - value;
    residual = std::hypot(rows[2 * age + channel].residual.get_value(),
                          pulse_error_share * result.loadings[spread_state]);
    is_pulse = age < pulse_count;
  }
  // The response is for each MW, and its first factor describes how that changes with the size.
  result.loadings[0] = result.mean + (std::abs(size_score_) < max_size_score
                                          ? result.loadings[0] * source_->size.mean_mw /
                                                source_->hypothesis->sigma_mw()
                                          : 0);
  residual *= source_->spread;
  result.loadings[residual_state + channel] = residual;
  result.loadings[rocof_state] = channel == 0 ? result.mean : 0;
  const float scale = source_->size.mean_mw * (channel == 0 ? source_->rocof_ratio : 1);
  const float white_residual =
      std::hypot(residual_share * residual, (source_->rocof_ratio - 1) / 2 * result.mean);
  return {scale * result.mean, scale * result.loadings,
          is_pulse ? square(scale * white_residual) : 0};
}

void ResponseTrack::advance_state() {
  const auto add_state = [this](StateIndex sum, StateIndex term) {
    mean_[sum] += mean_[term];
    covariance_.row(sum) += covariance_.row(term);
    covariance_.col(sum) += covariance_.col(term);
  };
  const auto decay_state = [this](int state, float correlation, float sigma) {
    mean_[state] *= correlation;
    covariance_.row(state) *= correlation;
    covariance_.col(state) *= correlation;
    covariance_(state, state) += square(sigma) * (1 - square(correlation));
  };
  add_state(level_state, slope_state);
  add_state(voltage_state, voltage_slope_state);
  add_state(slope_state, curvature_state);
  covariance_.diagonal().segment<2>(voltage_state).array() +=
      square(wander_sigma * std::max(1.0F, random_drift_share * drift_));
  for (const StateIndex state : {curvature_state, voltage_slope_state}) {
    decay_state(state, swing_correlation, smooth_drift_share * wander_sigma * (drift_ - 1));
  }
  decay_state(residual_state, residual_correlation, residual_share);
  decay_state(voltage_residual_state, residual_correlation, residual_share);
}

void ResponseTrack::add_value(const TrackSample& sample, int channel) {
  Prediction prediction =
      source_ == nullptr ? Prediction() : predict_response(sample.index, channel);
  prediction.loadings[level_state + channel] = 1;
  const float error = sample.values[channel] - prediction.mean - prediction.loadings.dot(mean_);
  const State gain = covariance_.lazyProduct(prediction.loadings);
  const float variance = square(sample.noise[channel]) + prediction.variance +
                         std::max(0.0F, prediction.loadings.dot(gain));

  const ErrorDensity density(error, variance, sample.roughness[channel], outlier_probability_);
  const float probability = density.outlier_probability;
  score += std::log(density.total * sample.noise[channel]);
  outlier_probability_ = std::max(probability, channel == 0 ? 0 : outlier_probability_);

  const State weights = (1 - probability) * std::min(1.0F, 2 / density.tail) / variance * gain;
  mean_ += error * weights;
  covariance_.noalias() -= weights.lazyProduct(gain.transpose());
  if (channel == 1) {  // An outlier of frequency is a pulse, but one of voltage is a step.
    mean_[voltage_state] += probability * error;
    covariance_(voltage_state, voltage_state) +=
        probability * (variance + (1 - probability) * square(error));
    has_fault_ |= probability * std::abs(error) > max_switching_pu;
  }
}

void ResponseTrack::add_sample(const TrackSample& sample) {
  advance_state();
  if (sample.is_valid) {
    add_value(sample, 0);
    add_value(sample, 1);
  } else {
    has_fault_ = true;
  }
}

double ResponseTrack::screen_event(const EventSource& source,
                                   std::span<const TrackSample> samples) const {
  const float size_score = compute_size_score(source);
  const float size_mw = source.size.mean_mw;
  double likelihood = 1;
  float outlier_probability = outlier_probability_;
  for (std::size_t row_index = 0; row_index < 2 * samples.size(); ++row_index) {
    const int channel = row_index % 2;
    const TrackSample& sample = samples[row_index / 2];
    const SignatureRow& row = source.response->loss[row_index];
    const float mean = row.mean + row.scale.get_value() * row.loadings[0] * size_score;
    const float variance = square(sample.noise[channel]) +
                           covariance_(level_state + channel, level_state + channel) +
                           square(source.size.sigma_mw * mean) +
                           square(size_mw * source.spread) *
                               (square(row.residual.get_value()) +
                                get_loadings(row).tail<factor_count - 1>().squaredNorm());
    const float baseline =
        mean_[level_state + channel] +
        static_cast<float>(sample.index - samples.front().index + 1) * mean_[slope_state + channel];
    if (sample.is_valid) {
      const ErrorDensity density(sample.values[channel] - baseline - size_mw * mean, variance,
                                 sample.roughness[channel], outlier_probability);
      likelihood *= density.total * sample.noise[channel];
      outlier_probability = density.outlier_probability;
    }
  }
  return source.log_prior + std::log(likelihood);
}

LossExplanation ResponseTrack::describe_loss() const {
  const wire::Hypothesis& hypothesis = *source_->hypothesis;
  const double size_mw = source_->size.mean_mw * (1 + mean_[0]);
  const SignatureRow& surplus = source_->response->surplus;
  State loadings = State::Zero();
  loadings.segment<factor_count - 1>(1) = get_loadings(surplus).tail<factor_count - 1>();
  const float surplus_variance = std::max(0.0F, loadings.dot(covariance_.lazyProduct(loadings))) +
                                 square(surplus.residual.get_value());
  return {.unit = hypothesis.has_unit() ? std::optional(hypothesis.unit()) : std::nullopt,
          .onset_index = onset_index_,
          .size = {size_mw, source_->size.mean_mw * std::sqrt(std::max(covariance_(0, 0), 1e-6F))},
          .surplus = {size_mw * (get_mean(surplus) + loadings.dot(mean_)),
                      size_mw * std::sqrt(surplus_variance)},
          .shed_share = outcome_ == EventOutcome::answered
                            ? 1 + mean_[share_state] * source_->size.mean_mw / size_mw
                            : 0,
          .shed_index = outcome_index_,
          .has_fault = has_fault_};
}

}  // namespace zomara
