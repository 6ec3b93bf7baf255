#include "coordinator/switching/program.hpp"

#include <algorithm>

namespace zomara {
namespace {

wire::ProgramStatus get_next_status(wire::ProgramStatus status, ProgramEvent event) {
  switch (event) {
    case ProgramEvent::accept:
      return status == wire::PROGRAM_STARTING ? wire::PROGRAM_RUNNING : status;
    case ProgramEvent::suspend:
      return status == wire::PROGRAM_RUNNING ? wire::PROGRAM_SUSPENDED : status;
    case ProgramEvent::resume:
      return status == wire::PROGRAM_SUSPENDED ? wire::PROGRAM_RUNNING : status;
    case ProgramEvent::complete:
      return wire::PROGRAM_COMPLETED;
    case ProgramEvent::stop:
      return wire::PROGRAM_STOPPED;
    case ProgramEvent::abort:
      return wire::PROGRAM_ABORTED;
  }
  return status;
}

}  // namespace

wire::SwitchingProgram make_program(const std::string& operator_name, GridTime now,
                                    const wire::SwitchingState& state) {
  wire::SwitchingProgram program;
  program.set_id(state.last_request_id() + 1);
  program.set_status(wire::PROGRAM_STARTING);
  program.set_operator_name(operator_name);
  program.set_started_ns(to_nanoseconds(now));
  extend_deadline(now, program);
  return program;
}

wire::SwitchingProgram* find_program(wire::SwitchingState& state, std::uint64_t id) {
  if (state.has_rotating_outage() && state.rotating_outage().id() == id) {
    return state.mutable_rotating_outage();
  }
  if (state.has_restore() && state.restore().id() == id) {
    return state.mutable_restore();
  }
  if (state.has_dead_area_opening() && state.dead_area_opening().id() == id) {
    return state.mutable_dead_area_opening();
  }
  return state.has_manual_shed() && state.manual_shed().id() == id ? state.mutable_manual_shed()
                                                                   : nullptr;
}

bool apply_event(ProgramEvent event, wire::SwitchingProgram& program, wire::SwitchingState& state,
                 std::string_view stop_reason) {
  const wire::ProgramStatus status = get_next_status(program.status(), event);
  if (!is_running(program) || status == program.status()) {
    return false;
  }
  program.set_status(status);
  program.set_stop_reason(std::string(stop_reason));
  if (status != wire::PROGRAM_RUNNING) {
    withdraw_orders(program, state);
  }
  return true;
}

void withdraw_orders(const wire::SwitchingProgram& program, wire::SwitchingState& state) {
  for (wire::BreakerOrder& order : *state.mutable_orders()) {
    if (order.program_id() == program.id() && order.phase() == wire::ORDER_ACTIVE) {
      order.set_phase(wire::ORDER_WITHDRAWN);
    }
  }
}

void extend_deadline(GridTime now, wire::SwitchingProgram& program) {
  program.set_deadline_ns(to_nanoseconds(now + program_idle_timeout));
}

bool has_failed(const wire::SwitchingProgram& program, FeederId feeder) {
  return std::ranges::count(program.failed_feeders(), to_index(feeder)) > 0;
}

void count_operation(const wire::SwitchTarget& target, wire::SwitchingProgram& program) {
  program.set_switched_mw(program.switched_mw() + target.load_mw());
  program.set_switched_count(program.switched_count() + 1);
}

}  // namespace zomara
