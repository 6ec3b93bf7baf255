#include "coordinator/switching/switching.hpp"

#include <algorithm>
#include <cmath>

#include "common/core/error.hpp"
#include "coordinator/switching/annotations.hpp"
#include "coordinator/switching/dead_area.hpp"
#include "coordinator/switching/index_validation.hpp"
#include "coordinator/switching/manual_shed.hpp"
#include "coordinator/switching/restore.hpp"
#include "coordinator/switching/restore_request.hpp"
#include "coordinator/switching/rotating_outage.hpp"
#include "coordinator/switching/rotating_outage_commands.hpp"

namespace zomara {
namespace {

void validate_mw(double mw) {
  if (!std::isfinite(mw) || mw <= 0) {
    throw InputError("mw must be a positive number, got {}", mw);
  }
}

void validate_note(const std::string& note) {
  if (note.size() > max_note_size) {
    throw InputError("note has {} bytes; the limit is {}", note.size(), max_note_size);
  }
}

void validate_buses(const std::vector<BusId>& buses, const Grid& grid) {
  for (const BusId bus : buses) {
    validate_index("substation", to_index(bus), grid.buses.size());
  }
}

/// Each call throws `InputError` for a malformed command, before it changes `state`.
struct CommandVisitor {
  const CommandOrigin& origin;
  const SwitchingContext& context;
  wire::SwitchingState& state;

  SwitchingResult operator()(const RestoreCommand& command) const {
    if (command.mw) {
      validate_mw(*command.mw);
    }
    validate_feeders(command.feeders, *context.grid);
    validate_buses(command.buses, *context.grid);
    if (command.island_bus) {
      validate_buses({*command.island_bus}, *context.grid);
    }
    return start_restore(command, origin, context, state);
  }

  SwitchingResult operator()(const DeadAreaCommand& command) const {
    validate_buses(command.buses, *context.grid);
    return start_dead_area_opening(command, origin.operator_name, context, state);
  }

  SwitchingResult operator()(const AbortCommand& command) const {
    std::string message = "No restore or manual shed is running.";
    if (is_running(state.dead_area_opening())) {
      apply_event(ProgramEvent::abort, *state.mutable_dead_area_opening(), state);
      message = "Opening of dead feeders aborted.";
    }
    if (is_running(state.manual_shed())) {
      apply_event(ProgramEvent::abort, *state.mutable_manual_shed(), state);
      message = "Manual shed aborted.";
    }
    if (is_running(state.restore()) && command.keeps_restore) {
      message += " A restore that was issued after this abort continues.";
    } else if (is_running(state.restore())) {
      end_restore(ProgramEvent::abort, {}, context, state);
      message = "Restore aborted.";
    }
    if (suspend_begun_outage("abort", context.now, state)) {
      message += " The rotating outage is suspended.";
    }
    return make_acceptance(std::move(message));
  }

  SwitchingResult operator()(const ManualShedCommand& command) const {
    if (command.mw != 0 || !command.has_selection()) {
      validate_mw(command.mw);
    }
    validate_feeders(command.feeders, *context.grid);
    if (auto refusal = find_preview_refusal(command, context, state)) {
      return std::move(*refusal);
    }
    return start_manual_shed(command, origin.operator_name, context, state);
  }

  SwitchingResult operator()(const OutagePlanCommand& command) const {
    validate_mw(command.mw);
    return start_rotating_outage(command, origin, context, state);
  }

  SwitchingResult operator()(const OutageActionCommand& command) const {
    return apply_outage_action(command, origin, context, state);
  }

  SwitchingResult operator()(const TagCommand& command) const {
    if (command.feeders.empty()) {
      throw InputError("feeders must name at least one feeder");
    }
    validate_feeders(command.feeders, *context.grid);
    validate_note(command.note);
    if (command.is_tagged && (!command.tag_ids.empty() || !command.remaining_tag_ids.empty())) {
      throw InputError("tag_ids and remaining_tag_ids are valid only with is_tagged = false");
    }
    return (command.is_tagged ? add_tags : remove_tags)(command, origin, context, state);
  }

  SwitchingResult operator()(const FieldCheckCommand& command) const {
    const Grid& grid = *context.grid;
    validate_index("substation", to_index(command.substation), grid.substations.size());
    validate_feeders(command.open_feeders, grid);
    validate_note(command.note);
    for (const FeederId feeder : command.open_feeders) {
      if (grid[feeder].substation != command.substation) {
        throw InputError("feeder {} is not in substation {}", grid[feeder].name,
                         grid[command.substation].name);
      }
    }
    return record_field_check(command, origin, context, state);
  }
};

/// The lost writes may have included the end of a program.
void stop_rolled_back_programs(const SwitchingContext& context, wire::SwitchingState& state) {
  if (state.loss_mark() == context.loss_mark) {
    return;
  }
  state.set_loss_mark(context.loss_mark);
  // The ids of one lost command can be ahead of the clock.
  skip_tag_ids(context.now + std::chrono::milliseconds(max_tag_count), state);
  end_restore(ProgramEvent::stop, "store_rolled_back", context, state);
  if (is_running(state.dead_area_opening())) {
    apply_event(ProgramEvent::stop, *state.mutable_dead_area_opening(), state, "store_rolled_back");
  }
  end_rotating_outage(ProgramEvent::stop, "store_rolled_back", context.now, state);
  if (is_running(state.manual_shed())) {
    apply_event(ProgramEvent::stop, *state.mutable_manual_shed(), state, "store_rolled_back");
  }
}

}  // namespace

SwitchingResult apply_switching_command(const SwitchingCommand& command,
                                        const CommandOrigin& origin,
                                        const SwitchingContext& context,
                                        wire::SwitchingState& state) {
  stop_rolled_back_programs(context, state);
  try {
    return std::visit(CommandVisitor{origin, context, state}, command);
  } catch (const InputError& error) {
    return make_refusal("invalid_request", error.what());
  }
}

bool is_switching_active(const wire::SwitchingState& state) {
  return is_running(state.restore()) || is_running(state.manual_shed()) ||
         is_running(state.rotating_outage()) || is_running(state.dead_area_opening()) ||
         !state.requests().empty() ||
         std::ranges::any_of(state.orders(), [](const wire::BreakerOrder& order) {
           return order.phase() != wire::ORDER_OBEYED;
         });
}

std::vector<SwitchingResult> advance_switching(const SwitchingContext& context,
                                               wire::SwitchingState& state) {
  stop_rolled_back_programs(context, state);
  const std::vector<wire::BreakerOrder> obeyed_orders = advance_orders(context, state);
  advance_rotating_outage(obeyed_orders, context, state);
  advance_restore(obeyed_orders, context, state);
  std::vector<RequestAnswer> answers = answer_requests(context, state);
  advance_manual_shed(obeyed_orders, answers, context, state);
  advance_dead_area_opening(obeyed_orders, context, state);
  plan_restore_step(context, state);
  plan_manual_shed_step(context, state);
  plan_dead_area_step(context, state);
  plan_rotating_outage_step(context, state);
  std::vector<SwitchingResult> results;
  results.reserve(answers.size());
  for (RequestAnswer& answer : answers) {
    results.push_back(std::move(answer.result));
  }
  return results;
}

}  // namespace zomara
