#include "coordinator/switching/rotating_outage_commands.hpp"

#include <algorithm>
#include <set>

#include <fmt/core.h>

#include "common/core/time_format.hpp"
#include "coordinator/switching/annotations.hpp"
#include "coordinator/switching/held_openings.hpp"
#include "coordinator/switching/index_validation.hpp"
#include "coordinator/switching/intent.hpp"
#include "coordinator/switching/order.hpp"
#include "coordinator/switching/outage_group.hpp"
#include "coordinator/switching/rotating_outage.hpp"

namespace zomara {
namespace {

/// One opening step, the dead time and one closing step fit into it.
constexpr Duration min_slot_duration = 10s;
constexpr Duration max_plan_horizon = 31 * 24h;
constexpr std::size_t max_slot_count = 1'000;
/// The event log holds as many openings.
constexpr std::size_t max_notice_count = 200'000;

void set_times(const OutagePlanCommand& command, GridTime now, wire::OutagePlan& plan) {
  const GridTime start = command.start_time.value_or(now);
  // An earlier start is a wrong date or time zone, and would open feeders at once.
  if (start < now - program_idle_timeout || start > now + max_plan_horizon) {
    throw InputError("the start must be from now, {}, to {} days later, got {}", format_utc(now),
                     max_plan_horizon / 24h, format_utc(start));
  }
  const Duration duration = std::holds_alternative<Duration>(command.end)
                                ? std::get<Duration>(command.end)
                                : std::get<GridTime>(command.end) - start;
  if (duration <= 0s || duration > max_plan_horizon || start + duration <= now) {
    throw InputError(
        "the end must be in the future, and up to {} days after the start; got {:g} s after it",
        max_plan_horizon / 24h, to_seconds(duration));
  }
  if (command.slot_duration < min_slot_duration || command.slot_duration > max_plan_horizon) {
    throw InputError("a slot must last from {} s to {} days, got {:g} s", min_slot_duration / 1s,
                     max_plan_horizon / 24h, to_seconds(command.slot_duration));
  }
  plan.set_start_ns(to_nanoseconds(start));
  plan.set_end_ns(to_nanoseconds(start + duration));
  plan.set_slot_ns(command.slot_duration.count());
  plan.set_has_immediate_start(!command.start_time);
  if (count_slots(plan) > max_slot_count) {
    throw InputError("the plan has {} slots; the limit is {}", count_slots(plan), max_slot_count);
  }
}

/// The feeder whose last opening is oldest is first, so successive plans and trips share the cuts.
void add_members(const OutagePlanCommand& command, const SwitchingContext& context,
                 const wire::SwitchingState& state, wire::OutagePlan& plan) {
  const Grid& grid = *context.grid;
  const std::set<std::string_view> tariffs(command.tariffs.begin(), command.tariffs.end());
  std::vector<FeederId> feeders = context.ranking;
  std::erase_if(feeders, [&](FeederId id) {
    return !grid[id].is_sheddable || (!tariffs.empty() && !tariffs.contains(grid[id].tariff)) ||
           (!command.substations.empty() &&
            !std::ranges::binary_search(command.substations, grid[id].bus));
  });
  std::ranges::stable_sort(feeders, {}, [&](FeederId id) {
    return std::pair(context[id].continuity_price, context[id].opening_time);
  });
  for (const FeederId id : feeders) {
    wire::OutageMember& member = *plan.add_members();
    member.set_feeder(to_index(id));
    member.set_continuity_price(context[id].continuity_price);
    if (!context[id].is_blocked && find_tag(state, id) == nullptr) {
      member.set_planned_mw(static_cast<float>(std::max(context[id].load_mw, 0.0)));
    }
  }
  plan.mutable_tariffs()->Assign(command.tariffs.begin(), command.tariffs.end());
  for (const BusId substation : command.substations) {
    validate_index("substation", to_index(substation), grid.buses.size());
    plan.add_substations(grid[substation].name);
  }
}

std::optional<SwitchingResult> find_load_refusal(const wire::SwitchingProgram& program,
                                                 const SwitchingContext& context) {
  double eligible_mw = 0;
  double largest_mw = 0;
  for (const wire::OutageMember& member : program.outage_plan().members()) {
    eligible_mw += member.planned_mw();
    largest_mw = std::max<double>(largest_mw, member.planned_mw());
  }
  if (eligible_mw < program.requested_mw()) {
    return make_refusal("insufficient_load",
                        fmt::format("The amount of {:g} MW exceeds the {:.1f} MW of eligible load.",
                                    program.requested_mw(), eligible_mw));
  }
  // A change of groups opens at least one feeder before it closes any.
  double limit_mw = get_coverage_margin_mw(context) - largest_mw;
  for (const wire::HeldOpening& opening : program.outage_plan().held_openings()) {
    limit_mw += opening.target().load_mw();
  }
  limit_mw /= 1 + outage_tolerance_share;
  if (program.requested_mw() > limit_mw) {
    return make_refusal(
        "largest_unit_uncovered",
        fmt::format("At most {:.1f} MW can rotate and leave enough load armed for a "
                    "trip of the largest unit, which produces {:.1f} MW.",
                    std::max(limit_mw, 0.0), context.largest_output_mw));
  }
  return std::nullopt;
}

/// Returns a refusal if the command of `origin` would lift a suspension that followed its issue.
std::optional<SwitchingResult> find_delay_refusal(const wire::OutagePlan& plan,
                                                  const CommandOrigin& origin,
                                                  const SwitchingContext& context) {
  const std::string_view event = find_later_disturbance(plan, origin.issue_time, context);
  if (event.empty()) {
    return std::nullopt;
  }
  return make_refusal(
      "superseded",
      fmt::format("This command was delayed, and a {} has occurred since it was issued.", event));
}

std::optional<SwitchingResult> find_plan_refusal(std::optional<std::uint64_t> plan_id,
                                                 const wire::SwitchingProgram& current) {
  if (!plan_id || !is_running(current) || *plan_id == get_plan_id(current)) {
    return std::nullopt;
  }
  return make_refusal(
      "preview_changed",
      fmt::format("The present rotating outage is another plan, by {}. Check it first.",
                  current.operator_name()));
}

void record_confirmation(const CommandOrigin& origin, GridTime now, wire::OutagePlan& plan) {
  plan.set_confirmed_ns(to_nanoseconds(now));
  plan.set_confirmation_delay_ns((now - origin.issue_time).count());
}

}  // namespace

SwitchingResult start_rotating_outage(const OutagePlanCommand& command, const CommandOrigin& origin,
                                      const SwitchingContext& context,
                                      wire::SwitchingState& state) {
  const wire::SwitchingProgram& current = state.rotating_outage();
  wire::SwitchingProgram program = make_program(origin.operator_name, context.now, state);
  program.set_status(wire::PROGRAM_RUNNING);
  program.set_requested_mw(command.mw);
  wire::OutagePlan& plan = *program.mutable_outage_plan();
  set_times(command, context.now, plan);
  plan.set_tolerance_mw(outage_tolerance_share * command.mw);
  record_confirmation(origin, context.now, plan);
  add_members(command, context, state, plan);
  if (const std::size_t count = OutageSchedule(program).count_notices(); count > max_notice_count) {
    throw InputError("the notice list has {} rows; the limit is {}", count, max_notice_count);
  }
  if (auto refusal = find_plan_refusal(command.plan_id, current)) {
    return std::move(*refusal);
  }
  if (is_running(current) && !command.should_replace) {
    return make_refusal("outage_in_progress",
                        "Another rotating outage has not ended. End or replace it.");
  }
  if (is_running(current)) {
    program.set_id(current.id());  // Its orders in flight then belong to the new plan.
    program.set_switched_mw(current.switched_mw());
    program.set_switched_count(current.switched_count());
    *plan.mutable_held_openings() = current.outage_plan().held_openings();
    plan.set_is_split(current.outage_plan().is_split());
    plan.set_split_ns(current.outage_plan().split_ns());
  }
  if (auto refusal = find_delay_refusal(plan, origin, context)) {
    return std::move(*refusal);
  }
  if (auto refusal = find_load_refusal(program, context)) {
    return std::move(*refusal);
  }
  std::string message = fmt::format("Rotating {:g} MW from {} to {}. Slots: {}.", command.mw,
                                    format_utc(to_grid_time(plan.start_ns())),
                                    format_utc(to_grid_time(plan.end_ns())), count_slots(plan));
  withdraw_orders(program, state);
  state.set_last_request_id(state.last_request_id() + 1);
  *state.mutable_rotating_outage() = std::move(program);
  update_outage_group(context, state);
  return make_acceptance(std::move(message));
}

SwitchingResult apply_outage_action(const OutageActionCommand& command, const CommandOrigin& origin,
                                    const SwitchingContext& context, wire::SwitchingState& state) {
  if (!is_running(state.rotating_outage())) {
    return make_refusal("no_rotating_outage", "No rotating outage is planned or running.");
  }
  if (auto refusal = find_plan_refusal(command.plan_id, state.rotating_outage())) {
    return std::move(*refusal);
  }
  wire::SwitchingProgram& program = *state.mutable_rotating_outage();
  wire::OutagePlan& plan = *program.mutable_outage_plan();
  const int open_count = plan.held_openings_size();
  if (command.action == OutageAction::suspend) {
    apply_event(ProgramEvent::suspend, program, state, "operator");
    return make_acceptance(
        fmt::format("Rotating outage suspended. Feeders that stay open: {}.", open_count));
  }
  if (command.action == OutageAction::cancel) {
    end_rotating_outage(ProgramEvent::abort, {}, context.now, state);
    return make_acceptance(
        fmt::format("Rotating outage cancelled. Feeders left open for a restore: {}.", open_count));
  }
  if (context.islands.is_divided()) {
    return make_refusal(
        "grid_split",
        "The grid is split or dead. Cancel the rotating outage, and restore each island.");
  }
  if (auto refusal = find_delay_refusal(plan, origin, context)) {
    return std::move(*refusal);
  }
  apply_event(ProgramEvent::resume, program, state);
  record_confirmation(origin, context.now, plan);
  if (command.action == OutageAction::resume) {
    return make_acceptance("Rotating outage resumed.");
  }
  plan.set_end_ns(std::min(plan.end_ns(), plan.confirmed_ns()));
  if (plan.start_ns() > plan.end_ns()) {
    plan.set_start_ns(plan.end_ns());
    plan.set_has_immediate_start(true);
  }
  withdraw_orders(program, state);
  return make_acceptance(
      fmt::format("Ending the rotating outage. Feeders to close: {}.", open_count));
}

}  // namespace zomara
