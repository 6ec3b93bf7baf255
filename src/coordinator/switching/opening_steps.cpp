#include "coordinator/switching/opening_steps.hpp"

#include <algorithm>
#include <cmath>

#include <fmt/core.h>

#include "coordinator/switching/island_contexts.hpp"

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

/// The step in the island of `context`.
std::vector<FeederId> select_island_step(std::vector<FeederId> feeders,
                                         const SwitchingContext& context) {
  std::erase_if(feeders,
                [&](FeederId id) { return !context.steady_since || !context.has_feeder(id); });
  const SystemOptions& options = context.options;
  const double band_hz = options.steady_maximum_hz - options.nominal_hz;
  const double expected_deviation_hz = context.frequency_hz - options.nominal_hz +
                                       std::max(context.rocof_hz_per_s, 0.0) * rise_duration_s;
  const double inertia_mw_s = 2 * context.kinetic_energy_mw_s;
  const double band_mw = (usable_band_share * band_hz - expected_deviation_hz) * inertia_mw_s /
                         options.nominal_hz / rise_duration_s;
  const double limit_mw =
      std::min(band_mw, max_step_share * sum_connected_load_mw(context.ranking, context));
  // A part of the grid can have so little inertia M and governor ramp R that one feeder's swing,
  // P / sqrt(M R), passes `maximum_hz`.
  const double swing_mw = (options.maximum_hz - options.nominal_hz - expected_deviation_hz) /
                          options.nominal_hz *
                          std::sqrt(inertia_mw_s * context.governor_ramp_mw_per_s);
  const bool is_near_nominal = expected_deviation_hz <= (1 - usable_band_share) * band_hz;
  double step_mw = 0;
  std::vector<FeederId> step;
  for (const FeederId feeder : feeders) {
    step_mw += context[feeder].load_mw;
    const bool may_open_alone = step.empty() && is_near_nominal &&
                                (!context.island_index || step_mw <= std::max(band_mw, swing_mw));
    if (step_mw > limit_mw && !may_open_alone) {
      break;
    }
    step.push_back(feeder);
  }
  return step;
}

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
                                          const SwitchingContext& context,
                                          const wire::SwitchingState& state) {
  IslandContexts islands(context, state);
  std::vector<FeederId> step;
  for (const SwitchingContext* island : islands.list_contexts(feeders)) {
    std::ranges::copy(select_island_step(feeders, *island), std::back_inserter(step));
  }
  return step;
}

std::optional<ProgramWait> find_opening_wait(const std::vector<FeederId>& feeders,
                                             const SwitchingContext& context,
                                             const wire::SwitchingState& state) {
  if (!context.steady_since) {
    return ProgramWait{"no_frequency", "Waiting for a frequency measurement."};
  }
  if (select_opening_step(feeders, context, state).empty()) {
    if (context.islands.is_divided() && !feeders.empty()) {
      const GridIsland& island = context.islands.get_island((*context.grid)[feeders.front()].bus);
      return ProgramWait{
          "frequency",
          fmt::format("Waiting for generation to follow in the island of {}: opening {} could "
                      "raise its frequency too far from {:.3f} Hz.",
                      (*context.grid)[island.buses.front()].name,
                      (*context.grid)[feeders.front()].name, island.frequency_hz)};
    }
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
