#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "coordinator/switching/context.hpp"
#include "coordinator/switching/switching.pb.h"

// The life cycle that every program shares.

namespace zomara {

/// After this long without a step, continuing would surprise the operator.
inline constexpr Duration program_idle_timeout = 60s;

enum class ProgramEvent : std::uint8_t { accept, suspend, resume, complete, stop, abort };

/// True until the program has ended.
inline bool is_running(const wire::SwitchingProgram& program) {
  return program.status() == wire::PROGRAM_STARTING || program.status() == wire::PROGRAM_RUNNING ||
         program.status() == wire::PROGRAM_SUSPENDED;
}

/// Returns a starting program for the request that follows `state.last_request_id()`.
wire::SwitchingProgram make_program(const std::string& operator_name, GridTime now,
                                    const wire::SwitchingState& state);

/// Returns null if the program has been replaced.
wire::SwitchingProgram* find_program(wire::SwitchingState& state, std::uint64_t id);

/// The only function that changes a program's status. A program that is suspended or ends withdraws
/// its orders. Returns false, and changes nothing, if `event` does not apply in the present status.
bool apply_event(ProgramEvent event, wire::SwitchingProgram& program, wire::SwitchingState& state,
                 std::string_view stop_reason = {});

void withdraw_orders(const wire::SwitchingProgram& program, wire::SwitchingState& state);

void extend_deadline(GridTime now, wire::SwitchingProgram& program);

inline bool has_timed_out(const wire::SwitchingProgram& program, GridTime now) {
  return is_running(program) && now > to_grid_time(program.deadline_ns());
}

/// True if the breaker of `feeder` ignored an order of `program` although its relay was reachable.
bool has_failed(const wire::SwitchingProgram& program, FeederId feeder);

void count_operation(const wire::SwitchTarget& target, wire::SwitchingProgram& program);

}  // namespace zomara
