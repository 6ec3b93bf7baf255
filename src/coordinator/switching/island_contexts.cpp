#include "coordinator/switching/island_contexts.hpp"

#include <set>

#include "coordinator/switching/attribution.hpp"

namespace zomara {
namespace {

SwitchingContext restrict_context(SwitchingContext context, std::size_t island_index,
                                  const wire::SwitchingState& state) {
  const GridIsland& island = context.islands.islands[island_index];
  context.island_index = island_index;
  std::erase_if(context.ranking, [&](FeederId id) { return !context.has_feeder(id); });
  context.online_capacity_mw = island.online_capacity_mw;
  context.generation_mw = island.generation_mw;
  context.starting_headroom_mw = island.starting_headroom_mw;
  context.kinetic_energy_mw_s = island.kinetic_energy_mw_s;
  context.governor_ramp_mw_per_s = island.governor_ramp_mw_per_s;
  context.frequency_hz = island.frequency_hz;
  context.rocof_hz_per_s = island.rocof_hz_per_s;
  context.steady_since = island.is_dead ? context.now : island.steady_since;
  context.last_unit_trip = island.last_unit_trip;
  context.last_incident = std::max(island.last_excursion, island.last_unit_trip);
  context.last_opening = GridTime();
  for (const FeederId id : context.ranking) {
    context.last_opening = std::max(context.last_opening, context[id].opening_time);
  }
  // The mean over all islands can hide a fall in one, so any sample may have been a swing.
  context.last_swing = context.now;
  attribute_openings(state, context);
  return context;
}

}  // namespace

const SwitchingContext& IslandContexts::get_context(std::size_t island_index) {
  if (!context_.islands.is_divided() || context_.island_index == island_index) {
    return context_;
  }
  auto entry = contexts_.find(island_index);
  if (entry == contexts_.end()) {
    entry = contexts_.emplace(island_index, restrict_context(context_, island_index, state_)).first;
  }
  return entry->second;
}

const SwitchingContext& IslandContexts::get_context(FeederId feeder) {
  return get_context(context_.islands.get_index((*context_.grid)[feeder].bus));
}

std::vector<const SwitchingContext*> IslandContexts::list_contexts(
    const std::vector<FeederId>& feeders) {
  std::set<std::size_t> indexes;
  for (const FeederId feeder : feeders) {
    indexes.insert(context_.islands.get_index((*context_.grid)[feeder].bus));
  }
  if (indexes.empty()) {
    indexes.insert(context_.island_index.value_or(0));
  }
  std::vector<const SwitchingContext*> contexts;
  contexts.reserve(indexes.size());
  for (const std::size_t index : indexes) {
    contexts.push_back(&get_context(index));
  }
  return contexts;
}

}  // namespace zomara
