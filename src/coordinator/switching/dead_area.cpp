#include "coordinator/switching/dead_area.hpp"

#include <algorithm>
#include <set>

#include <fmt/core.h>

#include "coordinator/switching/executor.hpp"
#include "coordinator/switching/order.hpp"
#include "coordinator/switching/repeated_field.hpp"

namespace zomara {
namespace {

/// A dead feeder carries nothing, so only the leader limits a step: it signs each order ten times a
/// second, and stores them all in one write.
constexpr std::size_t max_step_size = 200;

bool is_retained(FeederId id, const SwitchingContext& context) {
  return !(*context.grid)[id].is_sheddable || context[id].is_blocked ||
         context[id].is_blocked_at_relay;
}

/// Returns the feeders of `program` that have not ignored an order.
std::vector<FeederId> list_remaining_feeders(const wire::SwitchingProgram& program) {
  const std::set<std::uint32_t> failed(program.failed_feeders().begin(),
                                       program.failed_feeders().end());
  std::vector<FeederId> feeders;
  for (const std::uint32_t index : program.dead_area_plan().feeders()) {
    if (!failed.contains(index)) {
      feeders.push_back(FeederId{index});
    }
  }
  return feeders;
}

std::vector<FeederId> select_step(std::vector<FeederId> feeders, const SwitchingContext& context) {
  std::erase_if(feeders, [&](FeederId id) {
    return !context[id].is_dead || !context[id].is_known || !context[id].is_relay_reachable;
  });
  feeders.resize(std::min(feeders.size(), max_step_size));
  return feeders;
}

std::vector<BusId> list_isolated_buses(const IslandMap& map) {
  std::vector<BusId> buses;
  for (const GridIsland& island : map.islands) {
    if (island.is_isolated) {
      buses.insert(buses.end(), island.buses.begin(), island.buses.end());
    }
  }
  std::ranges::sort(buses);
  return buses;
}

std::optional<SwitchingResult> find_refusal(const DeadAreaPreview& preview,
                                            const SwitchingContext& context) {
  std::vector<std::string> live_names;
  for (const BusId bus : preview.buses) {
    if (!context.islands.is_dead(bus)) {
      live_names.push_back((*context.grid)[bus].name);
    }
  }
  if (!live_names.empty()) {
    return make_refusal("not_dead", fmt::format("These substations are not known to be dead: {}.",
                                                join_items(std::move(live_names))));
  }
  if (preview.buses.empty()) {
    return make_refusal("not_dead",
                        "No area is both dead and isolated. If no open line explains a missing "
                        "voltage, confirm it on site and name the substation.");
  }
  if (preview.opened_feeders.empty()) {
    return make_refusal("nothing_to_open", "Every feeder that can be opened there is open.");
  }
  return std::nullopt;
}

}  // namespace

DeadAreaPreview preview_dead_area(const DeadAreaCommand& command, const SwitchingContext& context) {
  DeadAreaPreview preview{.buses = command.buses.empty() ? list_isolated_buses(context.islands)
                                                         : command.buses};
  for (std::size_t index = 0; index < context.feeders.size(); ++index) {
    const auto id = to_id<FeederId>(index);
    const Feeder& feeder = (*context.grid)[id];
    if (!context[id].breaker.is_open && !feeder.is_retired &&
        std::ranges::binary_search(preview.buses, feeder.bus)) {
      (is_retained(id, context) ? preview.retained_feeders : preview.opened_feeders).push_back(id);
    }
  }
  preview.refusal = find_refusal(preview, context);
  return preview;
}

SwitchingResult start_dead_area_opening(const DeadAreaCommand& command,
                                        const std::string& operator_name,
                                        const SwitchingContext& context,
                                        wire::SwitchingState& state) {
  const DeadAreaPreview preview = preview_dead_area(command, context);
  if (preview.refusal) {
    return *preview.refusal;
  }
  wire::SwitchingProgram& program = *state.mutable_dead_area_opening();
  if (!is_running(program)) {
    program = make_program(operator_name, context.now, state);
    state.set_last_request_id(program.id());
    apply_event(ProgramEvent::accept, program, state);
  }
  extend_deadline(context.now, program);
  program.clear_failed_feeders();
  auto& feeders = *program.mutable_dead_area_plan()->mutable_feeders();
  std::set<std::uint32_t> indexes(feeders.begin(), feeders.end());
  for (const FeederId feeder : preview.opened_feeders) {
    indexes.insert(to_index(feeder));
  }
  feeders.Assign(indexes.begin(), indexes.end());
  return make_acceptance(fmt::format(
      "Dead substations: {}. Feeders to open: {}. Feeders that stay closed: {}.",
      preview.buses.size(), preview.opened_feeders.size(), preview.retained_feeders.size()));
}

void advance_dead_area_opening(const std::vector<wire::BreakerOrder>& obeyed_orders,
                               const SwitchingContext& context, wire::SwitchingState& state) {
  if (!state.has_dead_area_opening()) {
    return;
  }
  wire::SwitchingProgram& program = *state.mutable_dead_area_opening();
  wire::DeadAreaPlan& plan = *program.mutable_dead_area_plan();
  std::set<std::uint32_t> opened_feeders;
  for (const wire::BreakerOrder& order : obeyed_orders) {
    if (order.program_id() == program.id()) {
      count_operation(order.target(), program);
      opened_feeders.insert(order.target().feeder());
    }
  }
  if (has_timed_out(program, context.now)) {
    apply_event(ProgramEvent::stop, program, state, "timeout");
  }
  erase_elements_if(*plan.mutable_feeders(), [&](std::uint32_t index) {
    const FeederId id{index};
    if (!is_running(program) || opened_feeders.contains(index) || context[id].breaker.is_open ||
        is_retained(id, context)) {
      return true;
    }
    // A leader that has not heard the bus yet only waits.
    const bool has_voltage = context.islands.has_voltage((*context.grid)[id].bus);
    plan.set_was_energized(plan.was_energized() || has_voltage);
    return has_voltage;
  });
}

std::optional<ProgramWait> find_dead_area_wait(const SwitchingContext& context,
                                               const wire::SwitchingState& state) {
  std::vector<FeederId> feeders = list_remaining_feeders(state.dead_area_opening());
  if (feeders.empty() || !select_step(feeders, context).empty()) {
    return std::nullopt;
  }
  return ProgramWait{"feeders_unavailable", "Waiting for the remaining feeders' relays to return.",
                     std::move(feeders)};
}

void plan_dead_area_step(const SwitchingContext& context, wire::SwitchingState& state) {
  if (!is_running(state.dead_area_opening()) || has_step(state) ||
      find_dead_area_wait(context, state)) {
    return;
  }
  wire::SwitchingProgram& program = *state.mutable_dead_area_opening();
  if (const std::vector<FeederId> feeders = list_remaining_feeders(program); !feeders.empty()) {
    start_dead_bus_step(program.id(), select_step(feeders, context), context, state);
  } else if (!program.dead_area_plan().feeders().empty()) {
    apply_event(ProgramEvent::stop, program, state, "feeders_unavailable");
  } else if (program.dead_area_plan().was_energized()) {
    apply_event(ProgramEvent::stop, program, state, "not_dead");
  } else {
    apply_event(ProgramEvent::complete, program, state);
  }
}

}  // namespace zomara
