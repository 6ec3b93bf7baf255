#include "coordinator/switching/opening_steps.hpp"

#include <algorithm>

#include <fmt/core.h>

namespace zomara {
namespace {

/// A step's largest share of the connected load.
constexpr double max_step_share = 0.01;

/// Long enough for `SwitchingContext::rocof_hz_per_s` to show the previous step in full.
constexpr Duration step_interval = 700ms;

/// Governors arrest a rise of frequency within about 4 s, over which its rate falls to zero. The
/// rise is therefore at most the initial rate for half of that time.
constexpr double rise_duration_s = 2;

/// The share of the steady band's upper half that steps may use. The rest is for substations'
/// swings and for changes of load.
constexpr double usable_band_share = 0.75;

}  // namespace

double sum_connected_load_mw(const std::vector<FeederId>& feeders,
                             const SwitchingContext& context) {
  double total_mw = 0;
  for (const FeederId feeder : feeders) {
    total_mw +=
        context[feeder].breaker.is_open || context[feeder].is_dead ? 0 : context[feeder].load_mw;
  }
  return total_mw;
}

bool is_shed_permitted(FeederId id, const SwitchingContext& context) {
  const SwitchingFeeder& feeder = context[id];
  return (*context.grid)[id].is_sheddable && !feeder.is_blocked && !feeder.is_blocked_at_relay &&
         !feeder.breaker.is_open && !feeder.is_dead;
}

std::vector<FeederId> select_opening_step(const std::vector<FeederId>& feeders,
                                          const SwitchingContext& context) {
  const SystemOptions& options = context.options;
  const double band_hz = options.steady_maximum_hz - options.nominal_hz;
  const double expected_deviation_hz = context.frequency_hz - options.nominal_hz +
                                       std::max(context.rocof_hz_per_s, 0.0) * rise_duration_s;
  const double mw_per_hz = 2 * context.kinetic_energy_mw_s / options.nominal_hz / rise_duration_s;
  const double limit_mw =
      std::min((usable_band_share * band_hz - expected_deviation_hz) * mw_per_hz,
               max_step_share * sum_connected_load_mw(context.ranking, context));
  const bool is_near_nominal = expected_deviation_hz <= (1 - usable_band_share) * band_hz;
  double step_mw = 0;
  std::vector<FeederId> step;
  for (const FeederId feeder : feeders) {
    step_mw += context[feeder].load_mw;
    if (step_mw > limit_mw && !(step.empty() && is_near_nominal)) {
      break;
    }
    step.push_back(feeder);
  }
  return step;
}

std::optional<ProgramWait> find_opening_wait(const std::vector<FeederId>& feeders,
                                             const SwitchingContext& context,
                                             const wire::SwitchingState& state) {
  if (!context.steady_since) {
    return ProgramWait{"no_frequency", "Waiting for a frequency measurement."};
  }
  if (select_opening_step(feeders, context).empty()) {
    return ProgramWait{"frequency",
                       fmt::format("Waiting for generation to follow: the next step could raise "
                                   "frequency from {:.3f} to over {:g} Hz.",
                                   context.frequency_hz, context.options.steady_maximum_hz)};
  }
  if (context.now < to_grid_time(state.last_step_ns()) + step_interval) {
    return ProgramWait{"step_interval", "Waiting to measure the effect of the last step."};
  }
  return std::nullopt;
}

}  // namespace zomara
