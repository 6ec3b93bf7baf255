#include "coordinator/switching/manual_shed.hpp"

#include <fmt/core.h>

#include "coordinator/switching/attribution.hpp"
#include "coordinator/switching/program.hpp"

namespace zomara {
namespace {

/// A step's share of the connected load. Shedding a balanced grid raises its frequency, so a large
/// request is split and each step waits for the governors.
constexpr double max_step_share = 0.01;
constexpr Duration step_interval = 500ms;

/// Returns the feeders that can be opened now, cheapest first.
std::vector<FeederId> list_candidates(const wire::SwitchingProgram& program,
                                      const SwitchingContext& context) {
  std::vector<FeederId> candidates;
  for (const FeederId id : context.ranking) {
    const SwitchingFeeder& feeder = context[id];
    if ((*context.grid)[id].is_sheddable && !feeder.is_blocked && feeder.is_known &&
        feeder.is_relay_reachable && !feeder.breaker.is_open && feeder.load_mw > 0 &&
        !has_failed(program, id)) {
      candidates.push_back(id);
    }
  }
  return candidates;
}

double sum_connected_load_mw(const std::vector<FeederId>& feeders,
                             const SwitchingContext& context) {
  double total_mw = 0;
  for (const FeederId feeder : feeders) {
    total_mw += context[feeder].breaker.is_open ? 0 : context[feeder].load_mw;
  }
  return total_mw;
}

}  // namespace

SwitchingResult start_manual_shed(const ManualShedCommand& command,
                                  const std::string& operator_name, const SwitchingContext& context,
                                  wire::SwitchingState& state) {
  wire::SwitchingProgram program = is_running(state.manual_shed())
                                       ? state.manual_shed()
                                       : make_program(operator_name, context.now);
  const double available_mw = sum_connected_load_mw(list_candidates(program, context), context) -
                              (program.requested_mw() - program.switched_mw());
  if (command.mw > available_mw) {
    return make_refusal("insufficient_load",
                        fmt::format("mw = {:g} exceeds the {:.1f} MW that can be shed now.",
                                    command.mw, available_mw));
  }
  program.set_requested_mw(program.requested_mw() + command.mw);
  *state.mutable_manual_shed() = std::move(program);
  if (is_running(state.restore())) {
    end_program(*state.mutable_restore(), wire::PROGRAM_STOPPED, "manual_shed");
  }
  return make_acceptance(fmt::format("Shedding {:g} MW in rank order.", command.mw));
}

bool is_manual_shed_suspended(const SwitchingContext& context) {
  return context.last_automatic_opening > context.now - incident_hold_time;
}

bool cancel_suspended_step(const SwitchingContext& context, wire::SwitchingState& state) {
  return is_manual_shed_suspended(context) && cancel_step(*state.mutable_manual_shed());
}

bool plan_manual_shed_step(const SwitchingContext& context, wire::SwitchingState& state) {
  wire::SwitchingProgram& program = *state.mutable_manual_shed();
  const std::vector<FeederId> candidates = list_candidates(program, context);
  const double limit_mw = max_step_share * sum_connected_load_mw(context.ranking, context);
  const double remaining_mw = program.requested_mw() - program.switched_mw();
  if (candidates.empty() && remaining_mw > 0) {
    end_program(program, wire::PROGRAM_STOPPED, "insufficient_load");
    return true;
  }
  double step_mw = 0;
  std::vector<FeederId> step;
  for (const FeederId feeder : candidates) {
    // The relays' own rule: a feeder opens if the cut covers half of it. Any request opens one.
    const double load_mw = context[feeder].load_mw;
    const bool is_first = step.empty() && program.switched_count() == 0;
    if ((!is_first && step_mw + load_mw / 2 > remaining_mw) || step_mw >= limit_mw) {
      break;
    }
    step_mw += load_mw;
    step.push_back(feeder);
  }
  if (step.empty()) {
    end_program(program, wire::PROGRAM_COMPLETED);
    return true;
  }
  const double maximum_hz = (context.options.nominal_hz + context.options.steady_maximum_hz) / 2;
  const bool has_frequency = context.steady_since.has_value();
  if (context.now < to_grid_time(program.last_step_ns()) + step_interval ||
      is_manual_shed_suspended(context) || !has_frequency || context.frequency_hz > maximum_hz) {
    return false;
  }
  start_step(program, step, context);
  return true;
}

}  // namespace zomara
