#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "coordinator/switching/switching.hpp"

// The step mechanics that restore and manual shed share.

namespace zomara {

SwitchingResult make_acceptance(std::string message);
SwitchingResult make_refusal(std::string_view reason, std::string message,
                             std::vector<FeederId> feeders = {});

/// Joins `items` for a message. A whole substation's feeders always fit.
std::string join_items(std::vector<std::string> items);

inline bool is_running(const wire::SwitchingProgram& program) {
  return program.status() == wire::PROGRAM_RUNNING;
}

wire::SwitchingProgram make_program(const std::string& operator_name, GridTime now);

/// A step in flight stays until `resolve_step` has counted it, but produces no more orders. Returns
/// true if `program` changed.
bool cancel_step(wire::SwitchingProgram& program);

/// Also cancels its step.
void end_program(wire::SwitchingProgram& program, wire::ProgramStatus status,
                 std::string_view reason = {});

/// True if no step has ended for so long that continuing would surprise the operator.
bool has_timed_out(const wire::SwitchingProgram& program, BreakerOperation operation, GridTime now);

bool has_obeyed(const wire::SwitchTarget& target, BreakerOperation operation,
                const SwitchingContext& context);

/// True if the breaker of `feeder` ignored an order of `program` although its relay was reachable.
bool has_failed(const wire::SwitchingProgram& program, FeederId feeder);

wire::SwitchTarget make_target(FeederId feeder, const SwitchingContext& context);

void count_operation(const wire::SwitchTarget& target, wire::SwitchingProgram& program);

void start_step(wire::SwitchingProgram& program, const std::vector<FeederId>& feeders,
                const SwitchingContext& context);

/// Ends the step if every breaker has obeyed; at its expiry, retries or ends it. Returns true if
/// `program` changed.
bool resolve_step(wire::SwitchingProgram& program, BreakerOperation operation,
                  const SwitchingContext& context);

/// Appends an order for each breaker of the running step that has not obeyed yet.
void append_step_orders(const wire::SwitchingProgram& program, BreakerOperation operation,
                        const SwitchingContext& context, std::vector<wire::SwitchOrder>& orders);

}  // namespace zomara
