#include "concentrator/estimation/oscillation_filter.hpp"

#include <Eigen/Cholesky>
#include <numbers>
#include <numeric>
#include <utility>

namespace zomara {
namespace {

using Phasor = std::complex<double>;

/// The longest window that fits is used. A shorter one follows a change of amplitude.
constexpr std::array window_counts{count_samples(8s), count_samples(5s), count_samples(3500ms),
                                   count_samples(2400ms), count_samples(1600ms)};
constexpr double min_period_count = 1.25;
/// In samples. Governors swing more slowly, and the playback includes them.
constexpr double max_period_length = count_samples(3300ms);
constexpr int fit_period_count = count_samples(100ms);
constexpr double smoothing_count = count_samples(120ms);

/// Changes over this lag remove the slow wander of frequency.
constexpr int lag_count = count_samples(100ms);

/// A smaller RMS change is the power of load wander.
constexpr double min_change_hz = 0.001;

/// Sheds and their governors swing frequency further, and it must not be hidden.
constexpr double max_amplitude_hz = 0.15;

/// The RMS residual of a valid fit, as a share of its amplitude.
constexpr double max_residual_share = 0.1;

/// A machine's own swing loses more than this share of its amplitude in a period.
constexpr double max_decay_share = 0.03;

/// The least amplitude of the centre of inertia, over the mean amplitude of the machines' buses.
constexpr double min_coherence = 0.95;

/// A fit in the first `hold_count` samples after a jump needs a mean frequency this near nominal.
constexpr double max_early_offset_hz = 0.04;

/// After a jump, the grid's own swings hide for this long whether the oscillation continues.
constexpr int hold_count = count_samples(5s);

/// Those swings rarely cancel so much of it that the correction adds this much variation.
constexpr double max_held_residual_ratio = 2;

/// The changes of the last `sample_count` of `values_hz` over `lag_count`, less their mean.
Eigen::ArrayXd compute_changes_hz(const std::deque<double>& values_hz, int sample_count) {
  Eigen::ArrayXd changes_hz(sample_count - lag_count);
  std::transform(values_hz.end() - changes_hz.size(), values_hz.end(),
                 values_hz.end() - sample_count, changes_hz.begin(), std::minus());
  return changes_hz - changes_hz.mean();
}

double compute_rms(const Eigen::ArrayXd& values) { return std::sqrt(values.square().mean()); }

/// The angle for each sample, from the zero crossings of `changes_hz`. It is 0 with under three.
double estimate_step_rad(const Eigen::ArrayXd& changes_hz) {
  const double hysteresis_hz = compute_rms(changes_hz) / 3;
  std::vector<Eigen::Index> crossings;
  double previous_hz = 0;
  for (Eigen::Index index = 0; index < changes_hz.size(); ++index) {
    if (std::abs(changes_hz[index]) > hysteresis_hz &&
        std::exchange(previous_hz, changes_hz[index]) * changes_hz[index] < 0) {
      crossings.push_back(index);
    }
  }
  return crossings.size() < 3 ? 0
                              : std::numbers::pi * static_cast<double>(crossings.size() - 1) /
                                    static_cast<double>(crossings.back() - crossings.front());
}

/// A least-squares fit of a line and of a sinusoid whose phasor changes linearly.
class SinusoidFit {
 public:
  struct Result {
    Phasor newest;  ///< At the last sample.
    Phasor change;  ///< Over the window, as a share of the phasor at its middle.
    double residual = 0;
  };

  SinusoidFit(int sample_count, double step_rad) : basis_(sample_count, 6) {
    for (int row = 0; row < sample_count; ++row) {
      const double offset = row + 1 - sample_count;
      const double share = offset / sample_count;
      const Phasor unit = std::polar(1.0, -step_rad * offset);
      basis_.row(row) << unit.real(), unit.imag(), share * unit.real(), share * unit.imag(), 1,
          share;
    }
    factors_.compute(basis_.transpose() * basis_);
  }

  Result fit_values(const Eigen::VectorXd& values) const {
    const Eigen::VectorXd terms = factors_.solve(basis_.transpose() * values);
    const Phasor newest(terms[0], terms[1]);
    const Phasor slope(terms[2], terms[3]);
    // A long window would hide a recent change.
    const Eigen::ArrayXd residuals = values - basis_ * terms;
    return {newest, slope / (newest - slope / 2.0),
            std::max(compute_rms(residuals), compute_rms(residuals.tail(residuals.size() / 6)))};
  }

 private:
  Eigen::MatrixXd basis_;
  Eigen::LDLT<Eigen::MatrixXd> factors_;
};

}  // namespace

OscillationFilter::OscillationFilter(std::size_t bus_count) : channels_(2 * bus_count) {}

void OscillationFilter::subtract_oscillation(BusFrame& frame) {
  const auto elapsed_count = static_cast<double>(frame.index - std::exchange(index_, frame.index));
  phase_rad_ = std::fmod(phase_rad_ + step_rad_ * elapsed_count, 2 * std::numbers::pi);
  const Phasor rotation = std::polar(1.0, phase_rad_);
  gain_ = std::max(0.0, gain_ - decay_share_ * elapsed_count);
  for (auto& [phasors, correction] : channels_) {
    phasors[1] += ((is_locked_ ? gain_ : 0) * phasors[0] - phasors[1]) / smoothing_count;
    phasors[2] += (phasors[1] - phasors[2]) / smoothing_count;
    if (!is_locked_ && std::norm(phasors[2]) < 1e-18) {
      phasors = {};  // Subnormal numbers are slow.
    }
    correction = static_cast<float>((phasors[2] * rotation).real());
  }
  const std::size_t bus_count = frame.deviations_hz.size();
  for (std::size_t bus = 0; bus < bus_count; ++bus) {
    frame.deviations_hz[bus] -= channels_[bus].correction;
    frame.voltages_pu[bus] /= 1 + channels_[bus_count + bus].correction;
  }
}

void OscillationFilter::add_frame(const BusFrame& frame, bool is_jump,
                                  const std::vector<double>& inertia_shares) {
  if (std::exchange(history_index_, frame.index) != frame.index - 1 || is_jump) {
    history_.clear();
  }
  std::vector<float>& values = history_.emplace_back(frame.deviations_hz);
  values.insert(values.end(), frame.voltages_pu.begin(), frame.voltages_pu.end());
  const auto compute_mean_hz = [&values, count = std::ssize(frame.deviations_hz)] {
    return std::accumulate(values.begin(), values.begin() + count, 0.0) /
           static_cast<double>(count);
  };
  corrected_means_hz_.push_back(compute_mean_hz());
  for (std::size_t channel = 0; channel < values.size(); ++channel) {
    values[channel] += channels_[channel].correction;
  }
  means_hz_.push_back(compute_mean_hz());
  if (std::ssize(history_) > window_counts.front()) {
    history_.pop_front();
  }
  while (means_hz_.size() > history_.size()) {
    means_hz_.pop_front();
    corrected_means_hz_.pop_front();
  }
  if (frame.index % fit_period_count != 0) {
    return;
  }
  // The start or end of an oscillation is a jump too, but moves no power.
  const double offset_hz = std::accumulate(means_hz_.begin(), means_hz_.end(), 0.0) /
                           static_cast<double>(means_hz_.size());
  const bool is_after_jump = std::ssize(history_) < hold_count;
  const bool is_held =
      is_after_jump && ((is_locked_ && is_steady_) || std::abs(offset_hz) > max_early_offset_hz);
  if (!is_held && std::ranges::any_of(window_counts, [&](int count) {
        return fit_window(count, inertia_shares);
      })) {
    is_locked_ = true;
  } else if (is_locked_) {
    const double ratio = measure_residual_ratio();
    if (!is_after_jump || ratio > 1) {
      is_steady_ = false;
    }
    is_locked_ = ratio < (is_after_jump ? max_held_residual_ratio : 1);
  }
}

/// How much the corrected mean frequency has varied in the last period, over the uncorrected one.
/// It is 0 if too little of that period is after the newest jump.
double OscillationFilter::measure_residual_ratio() const {
  const int period_length =
      std::max(static_cast<int>(2 * std::numbers::pi / step_rad_), window_counts.back() / 2);
  const int count = std::min(period_length, static_cast<int>(history_.size()));
  return 4 * count < 3 * period_length
             ? 0
             : compute_rms(compute_changes_hz(corrected_means_hz_, count)) /
                   (compute_rms(compute_changes_hz(means_hz_, count)) + 1e-9);
}

/// Returns whether the last `sample_count` frames hold an oscillation, and adopts it if so.
bool OscillationFilter::fit_window(int sample_count, const std::vector<double>& inertia_shares) {
  if (std::ssize(history_) < sample_count) {
    return false;
  }
  const Eigen::ArrayXd changes_hz = compute_changes_hz(means_hz_, sample_count);
  double step_rad = compute_rms(changes_hz) > min_change_hz ? estimate_step_rad(changes_hz) : 0;
  const auto is_resolved = [&] {
    return step_rad * std::min(sample_count / min_period_count, max_period_length) >
               2 * std::numbers::pi &&
           step_rad * lag_count < std::numbers::pi;
  };
  Eigen::VectorXd values(sample_count);
  std::copy(means_hz_.end() - sample_count, means_hz_.end(), values.begin());
  // A phasor that turns corrects the period.
  for (int iteration = 0; iteration < 3 && is_resolved(); ++iteration) {
    step_rad += SinusoidFit(sample_count, step_rad).fit_values(values).change.imag() / sample_count;
  }
  if (!is_resolved()) {
    return false;
  }
  const SinusoidFit fit(sample_count, step_rad);
  const auto [newest, change, residual] = fit.fit_values(values);
  const double period_count = step_rad * sample_count / (2 * std::numbers::pi);
  if (!(residual < max_residual_share * std::abs(newest)) || std::abs(newest) > max_amplitude_hz ||
      (!is_locked_ && change.real() < -max_decay_share * period_count)) {
    return false;
  }
  std::vector<Phasor> phasors;
  for (std::size_t channel = 0; channel < channels_.size(); ++channel) {
    std::transform(history_.end() - sample_count, history_.end(), values.begin(),
                   [channel](const std::vector<float>& frame) { return frame[channel]; });
    phasors.push_back(fit.fit_values(values).newest * std::polar(1.0, -phase_rad_));
  }
  // Machines that swing against each other are what the playback expects.
  Phasor common_hz;
  double amplitude_hz = 0;
  for (std::size_t bus = 0; bus < inertia_shares.size(); ++bus) {
    common_hz += inertia_shares[bus] * phasors[bus];
    amplitude_hz += inertia_shares[bus] * std::abs(phasors[bus]);
  }
  if (!(std::abs(common_hz) > min_coherence * amplitude_hz)) {
    return false;
  }
  step_rad_ = step_rad;
  gain_ = 1;
  // One that fades is assumed to go on fading.
  decay_share_ = change.real() < -max_residual_share
                     ? -change.real() / std::max(0.01, 1 + change.real() / 2) / sample_count
                     : 0;
  is_steady_ = period_count > 2 && std::abs(change) < max_residual_share;
  for (std::size_t channel = 0; channel < channels_.size(); ++channel) {
    channels_[channel].phasors[0] = phasors[channel];
  }
  return true;
}

}  // namespace zomara
