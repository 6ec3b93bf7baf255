#include "ops/replay/resampling.hpp"

#include <algorithm>
#include <complex>
#include <numbers>
#include <numeric>

#include "common/core/median.hpp"
#include "common/core/time.hpp"

namespace zomara {
namespace {

constexpr double period_s = to_seconds(sample_period);
constexpr double time_tolerance_s = 1e-4;
constexpr double cycle_rad = 2 * std::numbers::pi;
/// Midway between a regular interval and the interval across one missing sample.
constexpr double gap_factor = 1.5;

std::vector<double> list_output_times_s(std::span<const SourceSample> samples) {
  const double duration_s = samples.back().time_s - samples.front().time_s;
  std::vector<double> times_s(static_cast<std::size_t>((duration_s + time_tolerance_s) / period_s) +
                              1);
  for (std::size_t index = 0; index < times_s.size(); ++index) {
    times_s[index] = samples.front().time_s + period_s * index;
  }
  return times_s;
}

std::span<const SourceSample> get_window(std::span<const SourceSample> samples, double start_s,
                                         double end_s) {
  return {std::ranges::upper_bound(samples, start_s, {}, &SourceSample::time_s),
          std::ranges::upper_bound(samples, end_s, {}, &SourceSample::time_s)};
}

/// The fundamental over the two cycles before `end_s`, with triangular weights. It is empty if the
/// window has a gap.
std::optional<std::complex<double>> measure_phasor(std::span<const SourceSample> samples,
                                                   double end_s, double nominal_hz) {
  const double cycle_s = 1 / nominal_hz;
  const double max_interval_s = cycle_s / 3;
  const double center_s = end_s - cycle_s;
  std::complex<double> sum;
  std::complex<double> image_sum;
  double weight_sum = 0;
  double previous_s = center_s - cycle_s;
  if (previous_s < samples.front().time_s - time_tolerance_s) {
    return std::nullopt;
  }
  for (const SourceSample& sample : get_window(samples, previous_s, end_s)) {
    const double interval_s =
        &sample == &samples.front() ? 0 : sample.time_s - (&sample - 1)->time_s;
    if (interval_s > max_interval_s) {
      return std::nullopt;
    }
    const double weight = (1 - std::abs(sample.time_s - center_s) / cycle_s) * interval_s;
    const double phase_rad = cycle_rad * nominal_hz * (sample.time_s - samples.front().time_s);
    sum += weight * sample.voltage * std::polar(1.0, -phase_rad);
    image_sum += weight * std::polar(1.0, -2 * phase_rad);
    weight_sum += weight;
    previous_s = sample.time_s;
  }
  if (end_s - previous_s > max_interval_s) {
    return std::nullopt;
  }
  // The least-squares solution. `image_sum` is zero if a cycle has a whole number of samples.
  return std::numbers::sqrt2 * (weight_sum * sum - image_sum * std::conj(sum)) /
         (weight_sum * weight_sum - std::norm(image_sum));
}

/// Each phase's phasor, rotated so that those of a positive sequence coincide. It is empty if the
/// window has a gap.
std::vector<std::complex<double>> measure_aligned_phasors(const Waveforms& phases, double end_s,
                                                          double nominal_hz) {
  std::vector<std::complex<double>> phasors;
  for (const std::vector<SourceSample>& samples : phases) {
    const auto phasor = measure_phasor(samples, end_s, nominal_hz);
    if (!phasor) {
      return {};
    }
    phasors.push_back(*phasor * std::polar(1.0, cycle_rad * phasors.size() / 3));
  }
  return phasors;
}

std::complex<double> compute_mean(const std::vector<std::complex<double>>& phasors) {
  return std::reduce(phasors.begin(), phasors.end()) / static_cast<double>(phasors.size());
}

/// The median of the intervals around the one that ends at `index`. A recorder can change its rate.
double compute_local_interval_s(std::span<const SourceSample> samples, std::size_t index) {
  const std::size_t count = std::min<std::size_t>(12, samples.size());
  const std::size_t first_index =
      std::min(index - std::min(index, count / 2), samples.size() - count);
  return compute_sample_interval_s(samples.subspan(first_index, count));
}

}  // namespace

double compute_median(std::vector<double> values) { return select_median(std::span(values)); }

double compute_sample_interval_s(std::span<const SourceSample> samples) {
  std::vector<double> intervals_s;
  for (std::size_t index = 1; index < samples.size(); ++index) {
    intervals_s.push_back(samples[index].time_s - samples[index - 1].time_s);
  }
  return compute_median(std::move(intervals_s));
}

double compute_slowest_interval_s(std::span<const SourceSample> samples) {
  double interval_s = compute_sample_interval_s(samples);
  const double max_regular_interval_s = gap_factor * interval_s;
  for (std::size_t index = 1; index < samples.size(); ++index) {
    if (samples[index].time_s - samples[index - 1].time_s > max_regular_interval_s) {
      interval_s = std::max(interval_s, compute_local_interval_s(samples, index));
    }
  }
  return interval_s;
}

bool is_measurement(const SourceSample& sample) {
  return sample.frequency_hz > 10 && sample.frequency_hz < 100 && sample.voltage > 0 &&
         std::isfinite(sample.voltage);
}

std::vector<SourceSample> resample_measurements(std::span<const SourceSample> samples) {
  const double max_interval_s = gap_factor * compute_sample_interval_s(samples);
  std::vector<SourceSample> output;
  for (const double time_s : list_output_times_s(samples)) {
    const SourceSample& after = *std::ranges::lower_bound(
        samples.first(samples.size() - 1), time_s - time_tolerance_s, {}, &SourceSample::time_s);
    SourceSample sample = after;
    std::span<const SourceSample> sources(&after, 1);
    if (after.time_s > time_s + time_tolerance_s) {
      sources = {&after - 1, 2};
      const SourceSample& before = sources.front();
      const double interval_s = after.time_s - before.time_s;
      if (interval_s > max_interval_s &&
          interval_s > gap_factor * compute_local_interval_s(samples, &after - samples.data())) {
        continue;
      }
      const double fraction = (time_s - before.time_s) / (after.time_s - before.time_s);
      sample.frequency_hz = std::lerp(before.frequency_hz, after.frequency_hz, fraction);
      sample.voltage = std::lerp(before.voltage, after.voltage, fraction);
    }
    // Above 100 samples a second, an invalid sample can lie between the sources of two outputs.
    for (const auto& window :
         {sources, get_window(samples, time_s - period_s / 2, time_s + period_s / 2)}) {
      const auto invalid = std::ranges::find_if_not(window, is_measurement);
      sample = invalid == window.end() ? sample : *invalid;
    }
    output.push_back({time_s, sample.frequency_hz, sample.voltage});
  }
  return output;
}

bool is_positive_sequence(const Waveforms& phases, double nominal_hz) {
  constexpr double max_unbalance = 0.2;
  double highest_voltage = 0;
  bool is_balanced = false;
  for (const double time_s : list_output_times_s(phases.front())) {
    const auto phasors = measure_aligned_phasors(phases, time_s, nominal_hz);
    if (phasors.empty()) {
      continue;
    }
    const std::complex<double> mean = compute_mean(phasors);
    const double voltage =
        std::abs(std::ranges::min(phasors, {}, [](auto phasor) { return std::abs(phasor); }));
    if (voltage > highest_voltage && std::isfinite(std::abs(mean))) {
      highest_voltage = voltage;
      is_balanced = std::ranges::all_of(phasors, [&](auto phasor) {
        return std::abs(phasor - mean) < max_unbalance * std::abs(mean);
      });
    }
  }
  return is_balanced;
}

std::vector<SourceSample> measure_waveform(const Waveforms& phases, double nominal_hz) {
  std::vector<SourceSample> output;
  std::optional<std::complex<double>> previous;
  for (const double time_s : list_output_times_s(phases.front())) {
    const auto phasors = measure_aligned_phasors(phases, time_s, nominal_hz);
    const auto phasor = phasors.empty() ? std::nullopt : std::optional(compute_mean(phasors));
    if (phasor && previous) {
      const double change_rad = std::arg(*phasor * std::conj(*previous));
      output.push_back(
          {time_s, nominal_hz + change_rad / (cycle_rad * period_s), std::abs(*phasor)});
    }
    previous = phasor;
  }
  return output;
}

}  // namespace zomara
