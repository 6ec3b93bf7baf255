#include "coordinator/switching/switching.hpp"

#include <algorithm>
#include <cmath>

#include "common/core/error.hpp"
#include "coordinator/switching/annotations.hpp"
#include "coordinator/switching/attribution.hpp"
#include "coordinator/switching/interlocks.hpp"
#include "coordinator/switching/manual_shed.hpp"
#include "coordinator/switching/ordered_closings.hpp"
#include "coordinator/switching/program.hpp"
#include "coordinator/switching/restore.hpp"
#include "coordinator/switching/restore_request.hpp"
#include "coordinator/switching/restore_steps.hpp"

namespace zomara {
namespace {

constexpr std::uint32_t format_version = 2;

/// A leader that plans a step has seen every excursion up to this long before.
constexpr Duration max_trace_delay = 2s;

void validate_mw(double mw) {
  if (!std::isfinite(mw) || mw <= 0) {
    throw InputError("mw must be a positive number, got {}", mw);
  }
}

void validate_index(std::string_view name, std::size_t index, std::size_t count) {
  if (index >= count) {
    throw InputError("{0} index {1} is outside the grid, which has {2} {0}s", name, index, count);
  }
}

template <typename Feeders>
void validate_feeders(const Feeders& feeders, const Grid& grid) {
  for (const auto feeder : feeders) {
    validate_index("feeder", static_cast<std::size_t>(feeder), grid.feeders.size());
  }
}

template <typename Messages>
void validate_feeder_fields(const Messages& messages, const Grid& grid) {
  for (const auto& message : messages) {
    validate_index("feeder", message.feeder(), grid.feeders.size());
  }
}

void validate_note(const std::string& note) {
  if (note.size() > max_note_size) {
    throw InputError("note has {} bytes; the limit is {}", note.size(), max_note_size);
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
    return start_restore(command, origin, context, state);
  }

  SwitchingResult operator()(const AbortCommand& command) const {
    std::string message = "No restore or manual shed is running.";
    if (is_running(state.manual_shed())) {
      end_program(*state.mutable_manual_shed(), wire::PROGRAM_ABORTED);
      message = "Manual shed aborted.";
    }
    if (is_running(state.restore()) && command.keeps_restore) {
      message += " A restore that was issued after this abort continues.";
    } else if (is_running(state.restore())) {
      end_program(*state.mutable_restore(), wire::PROGRAM_ABORTED);
      message = "Restore aborted.";
    }
    return make_acceptance(std::move(message));
  }

  SwitchingResult operator()(const ManualShedCommand& command) const {
    validate_mw(command.mw);
    if (auto refusal = find_preview_refusal(command, context, state)) {
      return std::move(*refusal);
    }
    return start_manual_shed(command, origin.operator_name, context, state);
  }

  SwitchingResult operator()(const TagCommand& command) const {
    if (command.feeders.empty()) {
      throw InputError("feeders must name at least one feeder");
    }
    validate_feeders(command.feeders, *context.grid);
    validate_note(command.note);
    if (command.is_tagged && !command.tag_ids.empty()) {
      throw InputError("tag_ids is valid only with is_tagged = false");
    }
    return (command.is_tagged ? add_tags : remove_tags)(command, origin.operator_name, context,
                                                        state);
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

/// Compares with the start of `program`, not with the hold time, so that an incident also stops a
/// restore if no leader could commit the stop until long afterward.
/// Each step proves steadiness until then, so a restarted leader needs no older frequency.
bool has_stayed_steady(const wire::SwitchingProgram& program, const SwitchingContext& context) {
  const GridTime start = to_grid_time(program.started_ns());
  // A trip refuses no restore that meets its interlocks, but ends one that has been accepted.
  const bool has_unit_tripped = program.switched_count() > 0 && context.last_unit_trip > start;
  return get_steady_duration(context) > 0s && context.last_automatic_opening < start &&
         !has_unit_tripped &&
         context.steady_since <
             std::max(start, to_grid_time(program.last_ordered_ns()) - max_trace_delay);
}

bool may_continue_restore_step(const SwitchingContext& context, const wire::SwitchingState& state) {
  return check_tags_intact(context).is_satisfied &&
         std::ranges::all_of(state.restore().step().targets(), [&](const auto& target) {
           return !is_still_open(target, context) ||
                  may_order_closing(FeederId{target.feeder()}, state.restore(), context, state);
         });
}

/// The feeders of a cancelled step are planned again.
bool advance_step(wire::SwitchingProgram& program, BreakerOperation operation, bool may_continue,
                  const SwitchingContext& context) {
  if (is_running(program) && has_timed_out(program, operation, context.now)) {
    end_program(program, wire::PROGRAM_STOPPED, "timeout");
    return true;
  }
  return (!may_continue && cancel_step(program)) ||
         (program.has_step() && resolve_step(program, operation, context));
}

bool is_between_steps(const wire::SwitchingProgram& program) {
  return is_running(program) && !program.has_step();
}

bool advance_restore(const SwitchingContext& context, wire::SwitchingState& state) {
  bool has_changed = record_closings(context, state);
  has_changed |= stop_idle_restore(context, state) ||
                 advance_step(*state.mutable_restore(), BreakerOperation::close,
                              may_continue_restore_step(context, state), context);
  has_changed |= is_between_steps(state.restore()) && plan_restore_step(context, state);
  return record_ordered_closings(context, state) || has_changed;
}

/// Ends a manual shed whose restore was accepted, and resumes one whose restore was refused.
bool apply_restore_outcome(const SwitchingContext& context, wire::SwitchingState& state) {
  wire::SwitchingProgram& shed = *state.mutable_manual_shed();
  if (!is_running(shed) || !shed.awaits_restore()) {
    return false;
  }
  const auto outcome =
      find_restore_outcome(to_grid_time(state.restore().started_ns()), context, state);
  // A restore whose first request was refused can still run for a later one.
  if (!outcome || (!outcome->is_accepted && is_running(state.restore()))) {
    return false;
  }
  shed.set_awaits_restore(false);
  if (outcome->is_accepted) {
    end_program(shed, wire::PROGRAM_STOPPED, "restore");
  }
  return true;
}

/// Resumes the rest of an earlier shed if the restore that suspended it was refused.
bool resolve_suspended_amount(const SwitchingContext& context, wire::SwitchingState& state) {
  wire::SwitchingProgram& shed = *state.mutable_manual_shed();
  if (!is_running(shed) || shed.suspended_mw() == 0) {
    return false;
  }
  const auto outcome = find_restore_outcome(to_grid_time(shed.suspended_ns()), context, state);
  if (outcome) {
    shed.set_requested_mw(shed.requested_mw() + (outcome->is_accepted ? 0 : shed.suspended_mw()));
    shed.clear_suspended_mw();
  }
  return outcome.has_value();
}

bool advance_manual_shed(const SwitchingContext& context, wire::SwitchingState& state) {
  bool has_changed = apply_restore_outcome(context, state);
  has_changed |= resolve_suspended_amount(context, state);
  has_changed |= advance_step(*state.mutable_manual_shed(), BreakerOperation::open,
                              may_continue_shed_step(context, state), context);
  has_changed |= record_openings(context, state);
  has_changed |= is_between_steps(state.manual_shed()) && plan_manual_shed_step(context, state);
  if (has_changed) {
    record_ordered_openings(context, state);
  }
  return has_changed;
}

/// The lost writes may have included the end of a program. Returns true if `state` changed.
bool stop_rolled_back_programs(const SwitchingContext& context, wire::SwitchingState& state) {
  if (state.loss_mark() == context.loss_mark) {
    return false;
  }
  state.set_loss_mark(context.loss_mark);
  skip_lost_tag_ids(context.now, state);
  for (wire::SwitchingProgram* program : {state.mutable_restore(), state.mutable_manual_shed()}) {
    if (is_running(*program)) {
      end_program(*program, wire::PROGRAM_STOPPED, "store_rolled_back");
    }
  }
  return true;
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
  return is_running(state.restore()) || state.restore().has_step() ||
         is_running(state.manual_shed()) || state.manual_shed().has_step() ||
         !state.ordered_closings().empty() || !state.manual_shed().pending().empty();
}

bool advance_switching(const SwitchingContext& context, wire::SwitchingState& state) {
  if (stop_rolled_back_programs(context, state)) {
    return true;
  }
  if (is_running(state.restore()) && context.steady_since &&
      !has_stayed_steady(state.restore(), context)) {
    end_program(*state.mutable_restore(), wire::PROGRAM_STOPPED,
                check_frequency_steady(context).refusal_reason);
    return true;
  }
  const bool has_restore_changed = advance_restore(context, state);
  return advance_manual_shed(context, state) || has_restore_changed;
}

std::vector<wire::SwitchOrder> get_switch_orders(const wire::SwitchingState& state,
                                                 const SwitchingContext& context) {
  std::vector<wire::SwitchOrder> orders;
  if (state.loss_mark() != context.loss_mark) {
    return orders;
  }
  // Close orders cease with the first excursion, without waiting for the stop to be committed.
  if (has_stayed_steady(state.restore(), context) && may_continue_restore_step(context, state)) {
    append_step_orders(state.restore(), BreakerOperation::close, context, orders);
    for (wire::SwitchOrder& order : orders) {
      order.set_is_cause_unconfirmed(context.feeders[order.feeder()].cause == wire::CAUSE_UNKNOWN &&
                                     !state.restore().has_named_feeders());
      order.set_named_ns(state.restore().has_named_feeders() ? state.restore().issued_ns() : 0);
    }
  }
  if (may_continue_shed_step(context, state)) {
    append_step_orders(state.manual_shed(), BreakerOperation::open, context, orders);
  }
  return orders;
}

std::string serialize_switching_state(wire::SwitchingState state) {
  state.set_format_version(format_version);
  return state.SerializeAsString();
}

wire::SwitchingState parse_switching_state(std::string_view bytes, const Grid& grid) {
  wire::SwitchingState state;
  if (!state.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    throw InputError("the stored switching state is corrupt");
  }
  if (state.format_version() == 1) {
    assign_tag_ids(state);
  } else if (state.format_version() != format_version) {
    throw InputError("the stored switching state has format version {}; expected 1 to {}",
                     state.format_version(), format_version);
  }
  std::vector programs = {&state.restore(), &state.manual_shed()};
  for (const wire::SwitchingProgram& program : state.replaced_restores()) {
    programs.push_back(&program);
  }
  for (const wire::SwitchingProgram* program : programs) {
    validate_feeder_fields(program->pending(), grid);
    validate_feeder_fields(program->step().targets(), grid);
    validate_feeders(program->failed_feeders(), grid);
  }
  validate_feeder_fields(state.tags(), grid);
  validate_feeder_fields(state.ordered_openings(), grid);
  for (const wire::OrderedClosing& order : state.ordered_closings()) {
    validate_index("feeder", order.target().feeder(), grid.feeders.size());
  }
  for (const wire::FieldCheck& check : state.field_checks()) {
    validate_index("substation", check.substation(), grid.substations.size());
    validate_feeders(check.open_feeders(), grid);
  }
  return state;
}

}  // namespace zomara
