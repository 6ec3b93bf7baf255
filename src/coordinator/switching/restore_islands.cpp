#include "coordinator/switching/restore_islands.hpp"

#include <algorithm>
#include <set>

#include <fmt/core.h>

#include "coordinator/switching/repeated_field.hpp"
#include "coordinator/switching/restore_refusal.hpp"
#include "coordinator/switching/restore_scope.hpp"

namespace zomara {
namespace {

std::string prefix_island_name(const SwitchingContext& context, const std::string& message) {
  if (!context.island_index) {
    return message;
  }
  const BusId first_bus = context.islands.islands[*context.island_index].buses.front();
  return fmt::format("Island {}: {}", (*context.grid)[first_bus].name, message);
}

/// Compares with `start`, not with the hold time, so that an incident also stops a restore if no
/// leader could commit the stop until long afterward.
bool has_stayed_steady(const wire::SwitchingProgram& program, GridTime start,
                       const SwitchingContext& context) {
  // A trip refuses no restore that meets its interlocks, but ends one that has closed a breaker.
  const bool has_unit_tripped = program.switched_count() > 0 && context.last_unit_trip > start;
  return get_steady_duration(context) > 0s && context.last_automatic_opening < start &&
         !has_unit_tripped &&
         context.steady_since <
             std::max(start, to_grid_time(program.restore_plan().steady_until_ns()));
}

/// An island that lacks only headroom is nearer to a restore than one that is not steady.
int rank_refusal(const SwitchingResult& refusal) {
  if (refusal.reason == "no_headroom") {
    return 2;
  }
  return refusal.reason == "frequency_not_steady" ? 0 : 1;
}

}  // namespace

std::vector<FeederId> list_requested_feeders(const RestoreCommand& command,
                                             const SwitchingContext& context) {
  const std::set<FeederId> named(command.feeders.begin(), command.feeders.end());
  const IslandMap& map = context.islands;
  std::vector<FeederId> feeders;
  for (std::size_t index = 0; index < context.feeders.size(); ++index) {
    const BusId bus = context.grid->feeders[index].bus;
    if ((named.empty() || named.contains(to_id<FeederId>(index))) &&
        (command.buses.empty() || std::ranges::binary_search(command.buses, bus)) &&
        (!command.island_bus || map.get_index(bus) == map.get_index(*command.island_bus))) {
      feeders.push_back(to_id<FeederId>(index));
    }
  }
  return feeders;
}

std::vector<FeederId> list_scope_feeders(const wire::SwitchingProgram& program) {
  std::vector<FeederId> feeders;
  for (const wire::ScopeEntry& entry : program.restore_plan().scope()) {
    feeders.push_back(FeederId{entry.target().feeder()});
  }
  return feeders;
}

const SwitchingContext& get_restore_context(IslandContexts& contexts,
                                            const wire::SwitchingState& state) {
  return *contexts.list_contexts(list_scope_feeders(state.restore())).front();
}

std::optional<SwitchingResult> omit_refused_islands(const RestoreCommand& command,
                                                    const SwitchingContext& context,
                                                    const wire::SwitchingState& state,
                                                    wire::SwitchingProgram& program) {
  wire::RestorePlan& plan = *program.mutable_restore_plan();
  IslandContexts contexts(context, state);
  std::optional<SwitchingResult> result;
  bool has_permitted_island = false;
  for (const SwitchingContext* island :
       contexts.list_contexts(plan.scope().empty() ? list_requested_feeders(command, context)
                                                   : list_scope_feeders(program))) {
    const std::vector<FeederId> feeders =
        list_outstanding_feeders(program, *island, state).available;
    std::optional<SwitchingResult> refusal = find_interlock_refusal(
        feeders.empty() ? 0 : context[feeders.front()].load_mw, *island, state);
    has_permitted_island |= !refusal;
    if (!refusal) {
      continue;
    }
    erase_elements_if(*plan.mutable_scope(), [&](const wire::ScopeEntry& entry) {
      return island->has_feeder(FeederId{entry.target().feeder()});
    });
    if (!result || rank_refusal(*refusal) > rank_refusal(*result)) {
      refusal->message = prefix_island_name(*island, refusal->message);
      plan.set_omission_reason(refusal->reason);
      plan.set_omission_message(refusal->message);
      result = std::move(refusal);
    }
  }
  return has_permitted_island && command.feeders.empty() ? std::nullopt : result;
}

bool omit_disturbed_islands(const SwitchingContext& context, wire::SwitchingState& state) {
  wire::SwitchingProgram& program = *state.mutable_restore();
  const GridTime start = to_grid_time(program.started_ns());
  if (!context.islands.is_divided()) {
    return context.steady_since && !has_stayed_steady(program, start, context);
  }
  IslandContexts contexts(context, state);
  const auto is_disturbed = [&](const wire::ScopeEntry& entry) {
    const SwitchingContext& island = contexts.get_context(FeederId{entry.target().feeder()});
    return island.steady_since &&
           !has_stayed_steady(program, std::max(start, to_grid_time(entry.joined_ns())), island);
  };
  wire::RestorePlan& plan = *program.mutable_restore_plan();
  const auto first = std::ranges::find_if(plan.scope(), is_disturbed);
  if (first == plan.scope().end()) {
    return false;
  }
  if (std::ranges::all_of(plan.scope(), is_disturbed)) {
    return true;
  }
  const SwitchingContext& island = contexts.get_context(FeederId{first->target().feeder()});
  plan.set_omission_reason(std::string(check_frequency_steady(island).refusal_reason));
  plan.set_omission_message(
      prefix_island_name(island, "It has had an incident since the request."));
  erase_elements_if(*plan.mutable_scope(), is_disturbed);
  return false;
}

}  // namespace zomara
