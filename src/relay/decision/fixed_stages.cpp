#include "relay/decision/fixed_stages.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <tuple>
#include <utility>

#include "model/signatures/shed_schedule.hpp"

namespace zomara {
namespace {

// Frequencies are for 50 Hz, and scale with `nominal_hz`. journal/fixed-stages.md has the studies.

constexpr int stage_count = 38;
constexpr double staged_load_share = 0.76;
/// The load of the relays that may have failed.
constexpr double failed_load_share = 0.1;

// Below the pickup: the stage that completes the shed for the largest single loss, and
// the last, which as a backstop is just above the units' own protection.
constexpr double design_depth_hz = 0.69;
constexpr double last_depth_hz = 1.11;
/// The lowest frequency that is promised on fixed stages, 48.0 Hz by default.
constexpr double limit_depth_hz = 0.78;

/// Under an adaptive scheme the pickup is this far below `minimum_hz`, and so below the nadir of
/// every incident that the scheme handles.
constexpr double backstop_margin_hz = 0.02;
/// As the only scheme, stages begin this share of the way from `nominal_hz` to `minimum_hz`.
constexpr double baseline_pickup_share = 5.0 / 12;

/// A phase jump disturbs at most three samples; the delay requires a fourth.
constexpr double stage_delay_s = 0.06;
/// The phase shifts of other openings raise the reading, so within this margin a timer only pauses.
constexpr double reset_margin_hz = 0.1;

/// A stage leads the fall by about the time that the measurement, the delay and the breaker take.
constexpr double lead_s = 0.22;
/// A voltage dip hides part of the deficit. The overvoltage after a large shed adds load for a few
/// seconds, and shedding for that load would end in an over-frequency.
constexpr double voltage_gain_hz = 2;
constexpr double max_advance_hz = 0.55;
constexpr double max_restraint_hz = 0.2;
/// A line fault can block every relay of a small grid while frequency passes their thresholds. They
/// then open together, so the advance returns only as their breakers take effect.
constexpr double advance_recovery_s = 0.5;

// A collapse is a dip of this share of the voltage, while frequency is below the steady band. Its
// delay outlasts the decay of a bus that has lost its supply, and grows with the stage's depth.
constexpr double collapse_dip_share = 0.12;
constexpr double collapse_delay_s = 0.1;
constexpr double collapse_s_per_hz = 0.6;
constexpr double max_collapse_depth_hz = 0.45;
/// A dip that deepens by more than this share in one sample is a line fault.
constexpr double max_collapse_step_share = 0.04;

/// If frequency stays below the pickup for this long, thresholds rise until it recovers.
constexpr Duration stall_timeout = 2s;
constexpr double stall_hz_per_s = 0.1;

/// After this long without samples, the other stages have acted on the fall that the relay missed.
constexpr Duration max_sample_gap = 500ms;
/// If every relay missed that fall, the stages that it passed would open together. So they resume
/// in sequence, as in the fastest fall for which their thresholds are spaced.
constexpr double release_hz_per_s = 2;
constexpr int retry_count = 1s / sample_period - 1;

/// Five summaries in a row may be lost.
constexpr Duration blocking_lifetime = 6 * ShedSchedule::summary_period + sample_period;

double get_scale(const SystemOptions& options) {
  return options.nominal_hz / SystemOptions().nominal_hz;
}

double get_pickup_hz(const SystemOptions& options) {
  return options.scheme == Scheme::fixed_stages
             ? std::lerp(options.nominal_hz, options.minimum_hz, baseline_pickup_share)
             : options.minimum_hz - get_scale(options) * backstop_margin_hz;
}

double sum_peak_load_mw(const Grid& grid) {
  double total_mw = 0;
  for (const Feeder& feeder : grid.feeders) {
    total_mw += std::max(0.0, feeder.peak_mw);
  }
  return total_mw;
}

/// The share of the load whose stages must cover the largest unit at the lightest dispatch.
double compute_design_share(const Grid& grid) {
  double largest_mw = 0;
  double lightest_mw = std::numeric_limits<double>::infinity();
  for (const Dispatch& dispatch : grid.dispatches) {
    largest_mw = std::max(largest_mw, std::ranges::max(dispatch.output_mw));
    lightest_mw =
        std::min(lightest_mw, std::reduce(dispatch.output_mw.begin(), dispatch.output_mw.end()));
  }
  return std::min(staged_load_share, largest_mw / lightest_mw + failed_load_share);
}

/// Stages that are close together open before the earlier ones have taken effect, and over-shed. So
/// those that one loss can reach are as far apart as its nadir allows.
FixedStage make_stage(const SystemOptions& options, double preceding_share, double design_share) {
  const double depth_hz =
      preceding_share <= design_share
          ? design_depth_hz * preceding_share / design_share
          : std::lerp(design_depth_hz, last_depth_hz,
                      (preceding_share - design_share) / (staged_load_share - design_share));
  return {get_pickup_hz(options) - get_scale(options) * (depth_hz + max_restraint_hz),
          stage_delay_s};
}

}  // namespace

std::vector<std::optional<FixedStage>> assign_fixed_stages(const Grid& grid,
                                                           const SystemOptions& options) {
  std::vector<std::size_t> ranking(grid.feeders.size());
  std::iota(ranking.begin(), ranking.end(), 0);
  // Ordering ties by breaker index spreads each stage over the substations.
  const auto get_key = [&](std::size_t index) {
    return std::tuple(grid.feeders[index].continuity_price, grid.feeders[index].breaker_index,
                      index);
  };
  std::sort(ranking.begin(), ranking.end(),
            [&](std::size_t left, std::size_t right) { return get_key(left) < get_key(right); });

  const double total_mw = sum_peak_load_mw(grid);
  const double stage_mw = staged_load_share * total_mw / stage_count;
  std::vector<std::optional<FixedStage>> stages(grid.feeders.size());
  const double design_share = compute_design_share(grid);
  double preceding_mw = 0;
  for (const std::size_t index : ranking) {
    const Feeder& feeder = grid.feeders[index];
    if (feeder.is_sheddable && feeder.peak_mw > 0 && preceding_mw < stage_count * stage_mw) {
      stages[index] = make_stage(options, std::floor(preceding_mw / stage_mw) * stage_mw / total_mw,
                                 design_share);
      preceding_mw += feeder.peak_mw;
    }
  }
  return stages;
}

double compute_stage_shortfall_mw(const Grid& grid, const SystemOptions& options,
                                  std::span<const std::uint32_t> blocked_feeders) {
  const std::vector<std::optional<FixedStage>> stages = assign_fixed_stages(grid, options);
  const double min_threshold_hz =
      get_pickup_hz(options) - get_scale(options) * (limit_depth_hz + max_restraint_hz);
  double staged_mw = 0;
  double unblocked_mw = 0;
  for (std::uint32_t index = 0; index < stages.size(); ++index) {
    if (stages[index] && stages[index]->threshold_hz >= min_threshold_hz) {
      const double peak_mw = grid.feeders[index].peak_mw;
      staged_mw += peak_mw;
      unblocked_mw += std::ranges::binary_search(blocked_feeders, index) ? 0 : peak_mw;
    }
  }
  const double total_mw = sum_peak_load_mw(grid);
  const double required_mw =
      std::min(staged_mw, compute_design_share(grid) * total_mw) - failed_load_share * total_mw;
  return std::max(0.0, required_mw - unblocked_mw);
}

FixedStageElement::FixedStageElement(std::optional<FixedStage> stage, const SystemOptions& options)
    : stage_(stage),
      scale_(get_scale(options)),
      pickup_hz_(std::max(get_pickup_hz(options), stage.value_or(FixedStage()).threshold_hz)),
      steady_minimum_hz_(options.steady_minimum_hz),
      // The delay may run before the pickup, so that a fast fall does not wait for it afterwards.
      reset_hz_(std::min(options.steady_minimum_hz,
                         pickup_hz_ + LocalTrend::max_rocof_hz_per_s * stage_delay_s)),
      max_blocked_count_(ShedSchedule(options).jump_count),
      sample_time_(distant_past),
      invalid_time_(distant_past) {}

/// How far the stage is below the first one, at 50 Hz.
double FixedStageElement::get_depth_hz() const {
  return std::max(0.0, (pickup_hz_ - stage_->threshold_hz) / scale_ - max_restraint_hz);
}

bool FixedStageElement::handle_sample(const Sample& sample, SampleQuality quality,
                                      bool is_relay_shedding) {
  if (!stage_) {
    return false;
  }
  if (sample.time - std::exchange(sample_time_, sample.time) > max_sample_gap) {
    hold_count_ = static_cast<int>(LocalTrend::max_step_count) +
                  count_samples(from_seconds(get_depth_hz() / release_hz_per_s));
  }
  if (quality != SampleQuality::blocked) {
    trend_.add_sample(sample);
  }
  if (quality != SampleQuality::valid) {
    invalid_time_ = sample.time;
    // A short gap only pauses the timers.
    if (quality == SampleQuality::decaying || blocked_count_ == max_blocked_count_) {
      below_count_ = 0;
      pickup_time_ = {};
    } else {
      ++blocked_count_;
    }
    return false;
  }
  blocked_count_ = 0;
  const double frequency_hz = sample.frequency_hz;
  pickup_time_ = frequency_hz < pickup_hz_ ? pickup_time_ + sample_period : Duration();
  if (frequency_hz <= reset_hz_ && hold_count_ == 0) {
    return compare_thresholds(frequency_hz, !is_relay_shedding);
  }
  hold_count_ = std::max(0, hold_count_ - 1);
  below_count_ = 0;
  reset_thresholds(frequency_hz);
  return false;
}

bool FixedStageElement::detect_voltage_collapse(const Sample& sample, SampleQuality quality) {
  if (!stage_ || quality == SampleQuality::blocked) {
    return false;
  }
  const double depth_hz = get_depth_hz();
  const double dip = trend_.get_voltage_dip();
  const bool is_step = dip - std::exchange(previous_dip_, dip) > max_collapse_step_share;
  is_dip_abrupt_ = is_step || (is_dip_abrupt_ && dip > collapse_dip_share);
  const bool is_collapsing =
      dip > collapse_dip_share && !is_dip_abrupt_ && sample.frequency_hz < steady_minimum_hz_;
  collapse_count_ = is_collapsing ? collapse_count_ + 1 : 0;
  return depth_hz < max_collapse_depth_hz && to_seconds(collapse_count_ * sample_period) >
                                                 collapse_delay_s + collapse_s_per_hz * depth_hz;
}

void FixedStageElement::record_trip() { hold_count_ = retry_count; }

bool FixedStageElement::has_overvoltage() const {
  return -voltage_gain_hz * trend_.get_voltage_dip() > max_restraint_hz;
}

/// If frequency passed a threshold while the breaker could not open, later stages have replaced
/// its load. Opening now would add to that, so the element requires a further fall.
void FixedStageElement::reset_thresholds(double frequency_hz) {
  const double restraint_hz = scale_ * max_restraint_hz;
  const auto lower_if_passed = [&](double threshold_hz) {
    return frequency_hz < threshold_hz ? frequency_hz - restraint_hz : threshold_hz;
  };
  compensated_threshold_hz_ =
      stage_->is_compensated ? lower_if_passed(stage_->threshold_hz + restraint_hz) : 0;
  plain_threshold_hz_ = lower_if_passed(stage_->threshold_hz);
}

bool FixedStageElement::compare_thresholds(double reading_hz, bool is_compensated) {
  const double fall_hz_per_s = trend_.compute_fall_hz_per_s(LocalTrend::max_step_count);
  // The trend rejects a phase jump, and the reading shows the end of a fall sooner.
  const double frequency_hz = std::max(reading_hz, trend_.compute_frequency_hz(fall_hz_per_s));
  const double advance_hz =
      std::min(lead_s * fall_hz_per_s + scale_ * voltage_gain_hz * trend_.get_voltage_dip(),
               scale_ * max_advance_hz *
                   std::min(1.0, to_seconds(sample_time_ - invalid_time_) / advance_recovery_s));
  const double stall_s = std::max(0.0, to_seconds(pickup_time_ - stall_timeout));
  const double threshold_hz =
      std::max(is_compensated ? compensated_threshold_hz_ + advance_hz : 0, plain_threshold_hz_) +
      scale_ * stall_hz_per_s * stall_s;
  if (frequency_hz >= threshold_hz) {
    below_count_ = frequency_hz < threshold_hz + reset_margin_hz ? below_count_ : 0;
    return false;
  }
  if (below_count_ * sample_period < from_seconds(stage_->delay_s)) {
    ++below_count_;
    return false;
  }
  return frequency_hz < pickup_hz_;
}

StageBlocking::StageBlocking(const SystemOptions& options)
    : min_normal_deviation_hz_((get_pickup_hz(options) - options.nominal_hz) / 2) {}

void StageBlocking::add_report(GridTime now, std::uint32_t concentrator, double deviation_hz) {
  expiry_by_concentrator_[concentrator] =
      deviation_hz > min_normal_deviation_hz_ ? now + blocking_lifetime : now;
}

bool StageBlocking::is_blocking(GridTime now) const {
  return std::ranges::count_if(expiry_by_concentrator_,
                               [now](const auto& item) { return now < item.second; }) >= 2;
}

}  // namespace zomara
