#include "relay/local/response_track.hpp"

#include <utility>

#include "model/signatures/cut_off_contract.hpp"
#include "relay/local/load_relief.hpp"

namespace zomara {
namespace {

/// A response is linear in the size up to this many standard deviations of the simulated sizes.
constexpr float max_size_score = 2.5;

/// The standard deviation of each factor. It is below 1 because training widens every range of the
/// plant, and a source with a wide response would otherwise lose to a neighbour with a narrow one.
constexpr float factor_sigma = 0.85F;

/// Voltage relief multiplies a response, and the factors only add to it. So a size that no
/// telemetry gives has this further error, which all buses share.
constexpr double nonlinear_size_share = 0.06;

// Breakers open at any time within a sample, and their spread differs from the simulated one.
constexpr float delay_sigma = 0.5F;
constexpr float spread_sigma = 0.2F;

/// In a gap only every third sample is tried, so a time there has this further error in samples.
constexpr float gap_delay_sigma = 1;

/// Of a step's curvature in time, this share is an error that its delay and spread do not cover.
constexpr float pulse_error_share = 0.15F;

/// A step with a smaller share keeps the errors of timing of this one.
constexpr float min_timed_share = 0.1F;

/// Main protection clears a fault in about five samples, so this share of faults lasts one more.
constexpr double fault_survival = 0.8;

// One feeder's relief differs from its bus's by this share, and with this probability it is
// switched or unlike any simulated load.
constexpr float feeder_error_share = 0.1F;
constexpr float relief_outlier_probability = 0.05F;

/// The blocks of relief count as independent, but share their residual, which is this much wider.
constexpr float relief_residual_ratio = 1.5F;

float compute_density(float error, float variance) {
  return std::exp(-square(error) / (2 * variance)) / std::sqrt(variance);
}

using Factors = Eigen::Matrix<float, factor_count, 1>;

Factors get_loadings(const SignatureRow& row) {
  return row.scale.get_value() *
         Eigen::Matrix<std::int8_t, factor_count, 1>::Map(row.loadings.data()).cast<float>();
}

/// The loadings of the factors other than the size, as loadings of the unknowns.
TrackState::Vector get_shape_loadings(const SignatureRow& row) {
  TrackState::Vector loadings = TrackState::Vector::Zero();
  loadings.head<factor_count>() = get_loadings(row);
  loadings[0] = 0;
  return loadings;
}

float compute_size_score(const EventSource& source) {
  return std::clamp<float>((std::abs(source.size.mean_mw) - source.hypothesis->mean_mw()) /
                               source.hypothesis->sigma_mw(),
                           -max_size_score, max_size_score);
}

float compute_mean(const SignatureRow& row, float size_score) {
  return row.mean + row.scale.get_value() * static_cast<float>(row.loadings[0]) * size_score;
}

}  // namespace

OnsetMoments compute_onset_moments(const EventSource& source) {
  OnsetMoments moments;
  const auto size_mw = static_cast<float>(source.gain * source.size.mean_mw);
  for (std::size_t index = 0; index < moments.size(); ++index) {
    const SignatureRow& row = source.response->loss[index];
    const float mean = size_mw * compute_mean(row, compute_size_score(source));
    moments[index] = {
        mean, square(mean) * (square(source.size.sigma_mw / source.size.mean_mw) +
                              square(source.gain_sigma)) +
                  square(size_mw * source.spread) *
                      (square(row.residual.get_value()) + get_shape_loadings(row).squaredNorm())};
  }
  return moments;
}

ResponseTrack::ResponseTrack(const BaselineTrack& baseline, const EventSource& source,
                             const TrackSample& first)
    : baseline_(baseline),
      source_(&source),
      size_score_(compute_size_score(source)),
      onset_index_(first.index) {
  baseline_.score += source.log_prior;
  TrackState& state = baseline_.state;
  state.add_variance(0, square(source.size.sigma_mw / source.size.mean_mw));
  for (int factor = 1; factor < factor_count; ++factor) {
    state.add_variance(factor, square(factor_sigma * source.spread));
  }
  for (int channel = 0; channel < channel_count; ++channel) {
    state.add_variance(TrackState::gain + channel, square(source.gain_sigma));
  }
  state.add_variance(TrackState::onset_delay, first.is_valid ? 0 : square(gap_delay_sigma));
}

void ResponseTrack::add_step(const EventStep& step, const TrackSample& first) {
  TrackState& state = baseline_.state;
  if (step_count_ > 0) {
    state.add_unknown(TrackState::earlier_share, TrackState::step_share);
    // The delay of the previous step has left a step of frequency.
    const SampleIndex age = std::min<SampleIndex>(first.index - get_step_index() + pulse_count,
                                                  incident_response_length - 2);
    const IncidentResponse::Rows& rows = source_->response->shed;
    state.add_unknown(TrackState::level, TrackState::step_delay,
                      source_->size.mean_mw * steps_[step_count_ - 1].share *
                          (get_mean(rows, age + 1, 0) - get_mean(rows, age, 0)));
  }
  baseline_.score += std::log(step.probability);
  outcome_ = step.outcome;
  steps_[step_count_++] = {first.index, step.share};
  state.reset_unknown(TrackState::step_share, step.share_sigma);
  state.reset_unknown(TrackState::step_delay,
                      std::hypot(delay_sigma, first.is_valid ? 0 : gap_delay_sigma));
  state.reset_unknown(TrackState::step_spread, spread_sigma);
  if (!is_loss(*source_->hypothesis) && outcome_ == EventOutcome::other) {
    baseline_.expect_switching();
  }
}

float ResponseTrack::get_mean(const IncidentResponse::Rows& rows, SampleIndex age,
                              int channel) const {
  return age < 0 ? 0 : compute_mean(rows[channel_count * age + channel], size_score_);
}

/// Adds each step's response for each MW of the event, and returns the sum's residual.
float ResponseTrack::add_step_responses(SampleIndex index, int channel,
                                        TrackPrediction& result) const {
  const IncidentResponse& response = *source_->response;
  const bool is_return = outcome_ == EventOutcome::other && is_loss(*source_->hypothesis);
  const IncidentResponse::Rows& rows = is_return ? response.loss : response.shed;
  const float sign = is_return ? -1 : 1;
  float earlier_weight = 0;
  for (const Step& step : std::span(steps_).first(step_count_)) {
    const SampleIndex age = index - step.index;
    const float mean = sign * get_mean(rows, age, channel);
    Factors loadings = sign * get_loadings(rows[channel_count * age + channel]);
    result.mean += step.share * mean;
    result.loadings.head<factor_count>() += step.share * loadings;
    loadings[0] = mean;
    const float fitted = mean + loadings.dot(baseline_.state.get_mean().head<factor_count>());
    if (step.index < get_step_index()) {
      result.loadings[TrackState::earlier_share] += std::abs(step.share) * fitted;
      earlier_weight += std::abs(step.share);
      continue;
    }
    const float next = sign * get_mean(rows, age + 1, channel);
    const float previous = sign * get_mean(rows, age - 1, channel);
    const float scale = std::max(step.share, min_timed_share);
    result.loadings[TrackState::step_share] = fitted;
    result.loadings[TrackState::step_delay] = scale * (next - previous) / 2;
    result.loadings[TrackState::step_spread] = scale * (next - 2 * mean + previous);
  }
  result.loadings[TrackState::earlier_share] /= earlier_weight > 0 ? earlier_weight : 1;
  // The trained residuals are those of the event alone, and of its sum with a whole step.
  const float share = std::clamp(get_step_share(), 0.0F, 1.0F);
  const SignatureRow& alone = response.loss[channel_count * (index - onset_index_) + channel];
  const SignatureRow& sum = rows[channel_count * (index - steps_[0].index) + channel];
  return std::sqrt(square(share * sum.residual.get_value()) +
                   square((1 - share) * alone.residual.get_value()) +
                   square(pulse_error_share * result.loadings[TrackState::step_spread]));
}

TrackPrediction ResponseTrack::predict_response(SampleIndex index, int channel) const {
  const IncidentResponse::Rows& rows = source_->response->loss;
  const SampleIndex age = index - onset_index_;
  const SignatureRow& row = rows[channel_count * age + channel];
  TrackPrediction result{compute_mean(row, size_score_)};
  result.loadings.head<factor_count>() = get_loadings(row);
  result.loadings[TrackState::onset_delay] =
      age > pulse_count ? result.mean - get_mean(rows, age - 1, channel) : 0;
  const float residual =
      source_->spread *
      (step_count_ > 0 ? add_step_responses(index, channel, result) : row.residual.get_value());
  // The response is for each MW, and its first factor describes how that changes with the size.
  const auto size_mw = static_cast<float>(source_->size.mean_mw);
  result.loadings[0] =
      result.mean + (std::abs(size_score_) < max_size_score
                         ? result.loadings[0] * std::abs(size_mw) / source_->hypothesis->sigma_mw()
                         : 0);
  result.loadings[TrackState::residual + channel] = residual;
  result.loadings[TrackState::gain + channel] = result.mean;
  const float scale = size_mw * source_->gain;
  // Only in a jump of phase are the errors independent between samples.
  if (index - get_step_index() < pulse_count - (step_count_ > 0 ? 0 : 1)) {
    result.variance = square(scale * BaselineTrack::residual_sigma * residual) +
                      square(scale * source_->gain_sigma * result.mean);
  }
  result.mean *= scale;
  result.loadings *= scale;
  return result;
}

void ResponseTrack::add_relief(const TrackSample& sample) {
  const SampleIndex age = sample.index - onset_index_;
  const auto* end = std::ranges::upper_bound(relief_block_ages, age);
  if (end == relief_block_ages.begin() || end == relief_block_ages.end()) {
    return;
  }
  relief_sum_ += sample.relief_share;
  dip_sum_ += sample.dip_share;
  if (age + 1 == *end) {
    const auto count = static_cast<float>(*end - end[-1]);
    filter_relief(source_->response->relief[end - relief_block_ages.begin() - 1],
                  std::exchange(relief_sum_, 0) / count, std::exchange(dip_sum_, 0) / count, count);
  }
}

/// Frequency and voltage alone confuse a small loss with a large one that the load's exponent
/// hides. The score changes against the typical relief, which is all that a plain swing predicts.
void ResponseTrack::filter_relief(const SignatureRow& row, float relief_share, float dip_share,
                                  float count) {
  if (std::isnan(relief_share) || has_fault()) {
    return;
  }
  const auto size_mw = static_cast<float>(source_->size.mean_mw);
  const float mean = size_mw * compute_mean(row, size_score_);
  TrackState::Vector loadings = size_mw * get_shape_loadings(row);
  loadings[0] = mean;
  TrackState& state = baseline_.state;
  const TrackState::Vector covariances = state.compute_covariances(loadings);
  const float error = relief_share - mean - loadings.dot(state.get_mean());
  const float noise_variance = square(load_noise_share) / count + square(load_wander_share);
  const float variance =
      noise_variance + square(feeder_error_share * mean) +
      square(relief_residual_ratio * size_mw * source_->spread * row.residual.get_value()) +
      std::max(0.0F, loadings.dot(covariances));
  const TypicalRelief typical(dip_share);
  const float typical_density =
      compute_density(relief_share - static_cast<float>(typical.mean),
                      noise_variance + static_cast<float>(typical.variance));
  // Beyond about 6 standard deviations of the typical relief, no event gains by fitting it.
  const float fit = (1 - relief_outlier_probability) * compute_density(error, variance) /
                    std::max(typical_density, 1e-6F);
  baseline_.score += std::log(fit + relief_outlier_probability);
  state.add_measurement(covariances, error, fit / (fit + relief_outlier_probability) / variance);
}

void ResponseTrack::add_sample(const TrackSample& sample) {
  if (step_count_ == 0) {
    add_relief(sample);
  }
  if (sample.is_valid) {
    baseline_.add_sample(sample,
                         {predict_response(sample.index, 0), predict_response(sample.index, 1)});
  } else {
    baseline_.add_sample(sample);
  }
  const SampleIndex age = sample.index - onset_index_;
  if (step_count_ > 0) {
    const float error = baseline_.state.get_mean(TrackState::step_share);
    steps_[step_count_ - 1].share += error;
    baseline_.state.add_mean(TrackState::step_share, -error);
  } else if (source_->hypothesis->is_short_circuit() && age > max_onset_lag) {
    baseline_.score += std::log(age > CutOffContract::overdue_count ? 0 : fault_survival);
  }
}

PowerEstimate ResponseTrack::get_size() const {
  constexpr float min_variance = 1e-6F;
  const TrackState& state = baseline_.state;
  return {
      source_->size.mean_mw * (1 + state.get_mean(0)),
      std::abs(source_->size.mean_mw) * std::sqrt(std::max(state.get_variance(0), min_variance))};
}

float ResponseTrack::get_step_share() const {
  float share = baseline_.state.get_mean(TrackState::earlier_share);
  for (const Step& step : std::span(steps_).first(step_count_)) {
    share += step.share;
  }
  return share;
}

LossExplanation ResponseTrack::describe_loss() const {
  const TrackState& state = baseline_.state;
  const PowerEstimate size = get_size();
  const SignatureRow& surplus = source_->response->surplus;
  const TrackState::Vector loadings = get_shape_loadings(surplus);
  const float surplus_variance = std::max(0.0F, loadings.dot(state.compute_covariances(loadings))) +
                                 square(surplus.residual.get_value());
  return {
      .unit = source_->unit,
      .onset_index = onset_index_,
      .size = {size.mean_mw,
               std::hypot(size.sigma_mw, source_->unit ? 0 : nonlinear_size_share * size.mean_mw)},
      .surplus = {size.mean_mw *
                      (compute_mean(surplus, size_score_) + loadings.dot(state.get_mean())),
                  size.mean_mw * std::sqrt(surplus_variance)},
      .shed_share = outcome_ == EventOutcome::answered ? std::max(0.0F, get_step_share()) : 0,
      .shed_index = steps_[0].index,
      .has_fault = baseline_.has_fault()};
}

}  // namespace zomara
