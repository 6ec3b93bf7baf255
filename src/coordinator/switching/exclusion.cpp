#include "coordinator/switching/exclusion.hpp"

#include <algorithm>

#include <fmt/core.h>

#include "coordinator/switching/annotations.hpp"
#include "coordinator/switching/held_openings.hpp"
#include "coordinator/switching/interlocks.hpp"
#include "coordinator/switching/result.hpp"

namespace zomara {
namespace {

/// Indexed by `RestoreExclusion`.
constexpr std::array<std::string_view, restore_exclusion_names.size()> exclusion_predicates = {
    "can be closed",
    "is tagged",
    "was not opened by this system",
    "has an unreachable relay",
    "opened for an unknown cause",
    "is in shadow mode",
    "may have been operated on site",
    "is no longer sheddable",
    "has not had voltage for the whole hold time",
    "is off in a rotating outage"};

}  // namespace

RestoreExclusion find_exclusion(FeederId id, const SwitchingContext& context,
                                const wire::SwitchingState& state, std::uint64_t program_id) {
  const SwitchingFeeder& feeder = context[id];
  if (find_tag(state, id) != nullptr) {
    return RestoreExclusion::tagged;
  }
  if (feeder.cause == wire::CAUSE_EXTERNAL) {
    return RestoreExclusion::opened_externally;
  }
  if (!(*context.grid)[id].is_sheddable) {
    return RestoreExclusion::unsheddable;
  }
  if (feeder.is_shadowed) {
    return RestoreExclusion::shadowed;
  }
  if (program_id != state.rotating_outage().id() && is_held(id, feeder.breaker, state)) {
    return RestoreExclusion::rotating_outage;
  }
  if (const GridTime dead_time = context.islands.get_dead_time((*context.grid)[id].bus);
      dead_time != GridTime() && context.now - dead_time < steady_hold_time) {
    return RestoreExclusion::no_supply;
  }
  if (!feeder.is_known || !feeder.is_relay_reachable) {
    return RestoreExclusion::relay_unreachable;
  }
  if (feeder.cause == wire::CAUSE_UNKNOWN) {
    return RestoreExclusion::cause_unknown;
  }
  return feeder.is_unobserved ? RestoreExclusion::unobserved : RestoreExclusion::none;
}

bool may_close_feeder(FeederId id, bool is_named, const SwitchingContext& context,
                      const wire::SwitchingState& state, std::uint64_t program_id) {
  const SwitchingFeeder& feeder = context[id];
  const bool may_be_shed =
      !feeder.is_unobserved && (feeder.cause != wire::CAUSE_UNKNOWN || feeder.is_presumed_shed);
  return !is_closing_forbidden(find_exclusion(id, context, state, program_id)) &&
         (may_be_shed || is_named);
}

std::string describe_exclusions(const std::vector<FeederId>& feeders,
                                const SwitchingContext& context,
                                const wire::SwitchingState& state) {
  std::vector<std::string> items;
  items.reserve(feeders.size());
  for (const FeederId id : feeders) {
    items.push_back(
        fmt::format("{} {}", (*context.grid)[id].name,
                    exclusion_predicates[to_index(find_exclusion(id, context, state))]));
  }
  return join_items(std::move(items));
}

std::vector<OpenFeeder> list_open_feeders(const SwitchingContext& context,
                                          const wire::SwitchingState& state) {
  std::vector<OpenFeeder> feeders;
  for (auto feeder = context.ranking.rbegin(); feeder != context.ranking.rend(); ++feeder) {
    if (context[*feeder].breaker.is_open && !is_found_closed(*feeder, context, state)) {
      feeders.push_back({*feeder, find_exclusion(*feeder, context, state)});
    }
  }
  std::stable_partition(feeders.begin(), feeders.end(),
                        [&](const OpenFeeder& open) { return context[open.feeder].is_blocked; });
  return feeders;
}

}  // namespace zomara
