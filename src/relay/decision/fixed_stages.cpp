#include "relay/decision/fixed_stages.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <tuple>
#include <utility>

namespace zomara {
namespace {

/// No grid falls faster. The phase jumps of a burst of line faults can appear to.
constexpr double max_rocof_hz_per_s = 8;

/// A phase jump disturbs at most three samples; the delay requires a fourth.
constexpr double stage_delay_s = 0.06;
/// The phase shifts of other openings raise the reading, so within this margin a timer only pauses.
constexpr double reset_margin_hz = 0.1;
/// One loss reaches at most the first 25. The others prevent a collapse after several.
constexpr int stage_count = 38;
constexpr double staged_load_share = 0.76;

/// Only a fast fall reaches the last stages, and it overshoots by more, so they are farther apart.
struct StageSpacing {
  double step_hz = 0;
  double growth_hz = 0;
};
// The backstop has less room above the units' own protection (journal/fixed-stages.md).
constexpr StageSpacing backstop_spacing{0.01, 0.0005};
constexpr StageSpacing baseline_spacing{0.0333, 0.00027};

/// Under an adaptive scheme the first stage is this far below `minimum_hz`, and so below the nadir
/// of every incident that the scheme handles.
constexpr double backstop_margin_hz = 0.02;
/// As the only scheme, stages begin this share of the way from `nominal_hz` to `minimum_hz`.
constexpr double baseline_first_stage_share = 2.0 / 3;

double get_first_threshold_hz(const SystemOptions& options) {
  return options.scheme == Scheme::fixed_stages
             ? std::lerp(options.nominal_hz, options.minimum_hz, baseline_first_stage_share)
             : options.minimum_hz - backstop_margin_hz;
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

  double total_mw = 0;
  for (const Feeder& feeder : grid.feeders) {
    total_mw += std::max(0.0, feeder.peak_mw);
  }
  const double stage_mw = staged_load_share * total_mw / stage_count;
  std::vector<std::optional<FixedStage>> stages(grid.feeders.size());
  const StageSpacing spacing =
      options.scheme == Scheme::fixed_stages ? baseline_spacing : backstop_spacing;
  double preceding_mw = 0;
  for (const std::size_t index : ranking) {
    const Feeder& feeder = grid.feeders[index];
    if (feeder.is_sheddable && feeder.peak_mw > 0 && preceding_mw < stage_count * stage_mw) {
      const double stage_index = std::floor(preceding_mw / stage_mw);
      stages[index] = {get_first_threshold_hz(options) -
                           options.nominal_hz / SystemOptions().nominal_hz * stage_index *
                               (spacing.step_hz + stage_index * spacing.growth_hz),
                       stage_delay_s};
      preceding_mw += feeder.peak_mw;
    }
  }
  return stages;
}

bool FixedStageTimer::handle_sample(const Sample& sample) {
  if (std::isfinite(sample.frequency_hz)) {
    const double max_step_hz =
        max_rocof_hz_per_s *
        to_seconds(std::max<Duration>(sample_period,
                                      sample.time - std::exchange(sample_time_, sample.time)));
    const double previous_hz = plausible_hz_.value_or(sample.frequency_hz);
    plausible_hz_ =
        std::clamp(sample.frequency_hz, previous_hz - max_step_hz, previous_hz + max_step_hz);
  }
  if (!stage_ || !(sample.frequency_hz < stage_->threshold_hz + reset_margin_hz)) {
    below_count_ = 0;
    return false;
  }
  if (sample.frequency_hz >= stage_->threshold_hz) {
    return false;
  }
  if (below_count_ * sample_period >= from_seconds(stage_->delay_s)) {
    return plausible_hz_ < stage_->threshold_hz;
  }
  ++below_count_;
  return false;
}

}  // namespace zomara
