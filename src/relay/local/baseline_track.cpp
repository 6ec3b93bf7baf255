#include "relay/local/baseline_track.hpp"

#include <numbers>

namespace zomara {
namespace {

/// At each sample, wandering load moves the slope of frequency by this many Hz a sample, and the
/// voltage by this many per unit.
constexpr float wander_sigma = 5e-5F;

// A swing is a damped oscillator. It turns by this angle for each sample, which is a period of 1 s,
// and its curvature has this correlation between samples, which admits periods from 0.5 to 2 s.
constexpr float swing_step_rad = 0.12F;
constexpr float swing_correlation = 0.9F;

/// The curvature of a swing, over `wander_sigma` and the drift.
constexpr ChannelValues swing_curvature_shares{1, 0.3F};

/// In a swing the baselines also wander faster, by these shares of the drift.
constexpr ChannelValues swing_wander_shares{0.05F, 0.1F};

/// Outliers that outlast a jump are a swing, whose slope is these shares of their error.
constexpr ChannelValues lost_slope_shares{0.25F, 0.5F};

/// The drift that the opening of a line leaves.
constexpr float opened_line_drift = 8;

/// What the factors omit is a smooth curve with this correlation between samples.
constexpr float residual_correlation = 0.97F;

// The probability that a value is an outlier, that in a sag, and what each gains after an outlier.
// A jump lasts three samples, and about one in a few hundred samples near an event begins one.
constexpr float outlier_prior = 0.003F;
constexpr float sag_outlier_prior = 0.05F;
constexpr float repeated_outlier_prior = 0.6F;

/// A value that is an outlier with a lower probability moves no offset.
constexpr float min_outlier_probability = 0.01F;

/// Local switching steps the voltage by up to 1%, so a larger unexplained step is a fault.
constexpr float max_switching_pu = 0.012F;

/// Switching does not reverse itself, so a sag of any depth is a fault from this logarithm of its
/// likelihood ratio.
constexpr float min_sag_score = 1.5;

// The end of a sag reverses its start to within this share, and within the part of its jumps that
// passes for noise.
constexpr float sag_error_share = 0.01F;
constexpr ChannelValues sag_noise_sigmas{0.004F, 0.0003F};

/// Outliers count as independent, but the two jumps of a sag have one shape. This is the logarithm
/// of the likelihood that they lose by it.
constexpr float sag_shape_gain = 5;

/// Noise passes this many standard deviations of a change about once in a few hundred samples.
constexpr float rough_sigmas = 2.7F;

/// The densities of an error as an ordinary one and as an outlier, each times its probability.
struct ErrorDensity {
  ErrorDensity(float error, float variance, float roughness, float prior)
      : tail(1 + square(error) / (5 * variance)) {
    // Student's distribution with 5 degrees of freedom, and Cauchy's.
    constexpr float student_peak = 0.3796F;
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

float compute_curvature_variance(int channel, float drift) {
  return square(swing_curvature_shares[channel] * wander_sigma * (drift - 1));
}

}  // namespace

TrackSample::TrackSample(const Trace& trace, SampleIndex sample_index, const ChannelValues& sigmas)
    : index(sample_index),
      values{trace.get_point(index).deviation_hz, std::log(trace.get_point(index).voltage_pu)},
      noise(sigmas),
      roughness(sigmas),
      is_valid(trace.get_point(index).is_valid()) {
  for (SampleIndex last = index - pulse_count + 2; last <= index; ++last) {
    const auto get_hz = [&](int age) { return trace.get_point(last - age).deviation_hz; };
    // After a gap, a value may have moved by 1 Hz or 1 pu.
    const float curvature_hz = std::fmin(get_hz(0) - 2 * get_hz(1) + get_hz(2), 1.0F);
    const float step_pu = trace.get_point(last).voltage_pu - trace.get_point(last - 1).voltage_pu;
    roughness = {std::max(roughness[0], std::min(std::abs(curvature_hz), 1.0F)),
                 std::max(roughness[1], std::abs(step_pu))};
    const float frequency_score = curvature_hz / (std::sqrt(6.0F) * noise[0]);
    const float voltage_score = step_pu / (std::sqrt(2.0F) * noise[1]);
    is_rising = std::max(frequency_score, voltage_score) > rough_sigmas;
    is_rough = is_rising || std::min(frequency_score, voltage_score) < -rough_sigmas;
  }
}

BaselineTrack::BaselineTrack(const TrackSample& first) {
  // These are wide: 0.1 Hz, 3% and 0.15 Hz/s.
  constexpr ChannelValues level_sigmas{0.1F, 0.03F};
  constexpr float trend_sigma = 0.003F;
  for (int channel = 0; channel < channel_count; ++channel) {
    state.reset_unknown(TrackState::level + channel, level_sigmas[channel]);
    state.add_mean(TrackState::level + channel, first.values[channel]);
    state.reset_unknown(TrackState::residual + channel, residual_sigma);
  }
  state.reset_unknown(TrackState::trend, trend_sigma);
}

void BaselineTrack::set_drift(float drift) {
  for (int channel = 0; channel < channel_count && drift > drift_; ++channel) {
    const float variance =
        compute_curvature_variance(channel, drift) - compute_curvature_variance(channel, drift_);
    state.add_variance(TrackState::swing_curvature + channel, variance);
    state.add_variance(TrackState::swing_slope + channel, variance / square(swing_step_rad));
  }
  drift_ = drift;
}

void BaselineTrack::expect_switching() {
  set_drift(std::max(drift_, opened_line_drift));
  outlier_probability_ = 1;
  state.add_variance(TrackState::level + 1, square(max_switching_pu));
}

void BaselineTrack::advance_state() {
  using enum TrackState::Index;
  state.apply_map([](const auto& get_value) {
    get_value(level) += get_value(trend);
    for (int channel = 0; channel < channel_count; ++channel) {
      get_value(level + channel) += get_value(swing_slope + channel);
      get_value(swing_slope + channel) += get_value(swing_curvature + channel);
      get_value(swing_curvature + channel) =
          swing_correlation * (get_value(swing_curvature + channel) -
                               square(swing_step_rad) * get_value(swing_slope + channel));
      get_value(residual + channel) *= residual_correlation;
    }
  });
  for (int channel = 0; channel < channel_count; ++channel) {
    state.add_variance(
        channel == 0 ? trend : level + 1,
        square(wander_sigma * std::max(1.0F, swing_wander_shares[channel] * drift_)));
    state.add_variance(swing_curvature + channel, compute_curvature_variance(channel, drift_) *
                                                      (1 - square(swing_correlation)));
    state.add_variance(residual + channel,
                       square(residual_sigma) * (1 - square(residual_correlation)));
  }
}

float BaselineTrack::compute_outlier_prior(float previous_probability) const {
  return (sag_.remaining_count > 0 ? sag_outlier_prior : outlier_prior) +
         repeated_outlier_prior * previous_probability;
}

void BaselineTrack::add_value(const TrackSample& sample, int channel, TrackPrediction& prediction) {
  // A step of the angle is a pulse of frequency, so only the voltage keeps its offset.
  prediction.loadings[TrackState::level + channel] = 1;
  prediction.loadings[TrackState::offset + channel] = static_cast<float>(channel);
  const float error =
      sample.values[channel] - prediction.mean - prediction.loadings.dot(state.get_mean());
  const TrackState::Vector covariances = state.compute_covariances(prediction.loadings);
  const float variance = square(sample.noise[channel]) + prediction.variance +
                         std::max(0.0F, prediction.loadings.dot(covariances));

  const ErrorDensity density(error, variance, sample.roughness[channel],
                             compute_outlier_prior(outlier_probability_));
  const float probability = density.outlier_probability;
  score += std::log(density.total * sample.noise[channel]);
  outlier_probability_ = std::max(probability, channel == 0 ? 0 : outlier_probability_);
  state.add_measurement(covariances, error,
                        (1 - probability) * std::min(1.0F, 2 / density.tail) / variance);
  if (probability > min_outlier_probability) {
    state.add_step(TrackState::offset + channel, covariances, error, variance, probability);
    add_outlier(channel, error, probability);
  }
}

void BaselineTrack::add_outlier(int channel, float error, float probability) {
  sag_.squares[channel] += square(probability * error);
  has_fault_ |= channel == 1 && probability * std::abs(error) > max_switching_pu;
  // An outlier teaches the baseline nothing, so a swing would otherwise never be found again.
  if (jump_count_ >= pulse_count - 2 && drift_ > 1) {
    state.add_variance(TrackState::level, channel == 0 ? probability * square(error) : 0);
    state.add_variance(TrackState::swing_slope + channel,
                       probability * square(lost_slope_shares[channel] * error));
  }
}

/// Returns whether the offsets are more likely 0 than any other value, and then sets them to 0.
/// That recovers the jumps of an event which those of the sag have hidden.
bool BaselineTrack::test_sag_end() {
  const int first_channel = sag_.has_gap ? 1 : 0;  // A gap loses the angle.
  const auto get_variance = [this](int channel) {
    return state.get_variance(TrackState::offset + channel) + square(sag_noise_sigmas[channel]) +
           square(sag_error_share) * sag_.squares[channel];
  };
  float log_ratio = 0;
  for (int channel = first_channel; channel < channel_count; ++channel) {
    const float variance = get_variance(channel);
    const float other_variance = variance + sag_.squares[channel];
    log_ratio += (std::log(other_variance / variance) +
                  square(state.get_mean(TrackState::offset + channel)) *
                      (1 / other_variance - 1 / variance)) /
                 2;
  }
  if (!(log_ratio > 0)) {
    return false;
  }
  has_fault_ |= log_ratio > min_sag_score;
  score += log_ratio + (sag_.has_gap ? 0 : std::min(log_ratio, sag_shape_gain));
  for (int channel = first_channel; channel < channel_count; ++channel) {
    const int index = TrackState::offset + channel;
    state.add_measurement(state.compute_covariances(TrackState::Vector::Unit(index)),
                          -state.get_mean(index), 1 / get_variance(channel));
  }
  return true;
}

void BaselineTrack::end_jump() {
  const bool has_started = sag_.remaining_count > 0 || sag_.has_gap;
  // The two jumps of a short sag form one run of outliers.
  if ((has_started || jump_count_ >= pulse_count) && test_sag_end()) {
    sag_.remaining_count = 1;
  } else if (sag_.remaining_count == 0) {
    sag_.remaining_count = sag_.has_gap ? 1 : ShedSchedule::max_fault_count;
  }
  jump_count_ = 0;
}

void BaselineTrack::end_sag() {
  state.add_unknown(TrackState::level + 1, TrackState::offset + 1);
  for (int channel = 0; channel < channel_count; ++channel) {
    state.reset_unknown(TrackState::offset + channel, 0);
  }
  sag_ = {};
}

void BaselineTrack::add_sample(const TrackSample& sample,
                               std::array<TrackPrediction, channel_count> predictions) {
  advance_state();
  if (sample.is_valid) {
    for (int channel = 0; channel < channel_count; ++channel) {
      add_value(sample, channel, predictions[channel]);
    }
  } else {
    has_fault_ = sag_.has_gap = true;
    outlier_probability_ = 1;
  }
  if (outlier_probability_ > 0.5F) {
    ++jump_count_;
    return;
  }
  if (jump_count_ > 0) {
    end_jump();
  }
  if (sag_.remaining_count > 0 && --sag_.remaining_count == 0) {
    end_sag();
  }
}

double BaselineTrack::screen_samples(std::span<const TrackSample> samples,
                                     std::span<const ValueMoments> moments) const {
  using enum TrackState::Index;
  const ChannelValues levels{state.get_mean(level),
                             state.get_mean(level + 1) + state.get_mean(offset + 1)};
  const ChannelValues slopes{state.get_mean(swing_slope) + state.get_mean(trend),
                             state.get_mean(swing_slope + 1)};
  const ChannelValues variances{
      state.get_variance(level),
      std::max(0.0F, state.get_variance(level + 1) + state.get_variance(offset + 1) +
                         2 * state.get_covariance(level + 1, offset + 1))};
  double likelihood = 1;
  float outlier_probability = outlier_probability_;
  for (std::size_t row = 0; row < moments.size(); ++row) {
    const std::size_t channel = row % channel_count;
    const TrackSample& sample = samples[row / channel_count];
    if (sample.is_valid) {
      const auto age = static_cast<float>(sample.index - samples.front().index + 1);
      const ErrorDensity density(
          sample.values[channel] - levels[channel] - age * slopes[channel] - moments[row].mean,
          square(sample.noise[channel]) + variances[channel] + moments[row].variance,
          sample.roughness[channel], compute_outlier_prior(outlier_probability));
      likelihood *= density.total * sample.noise[channel];
      outlier_probability = density.outlier_probability;
    }
  }
  return std::log(likelihood);
}

}  // namespace zomara
