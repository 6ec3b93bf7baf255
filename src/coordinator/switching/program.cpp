#include "coordinator/switching/program.hpp"

#include <algorithm>
#include <utility>

#include <fmt/format.h>

namespace zomara {
namespace {

/// It also bounds how long a deposed leader's orders could be valid.
constexpr Duration step_timeout = 750ms;

/// Later attempts cover lost orders, and a leader that failed between committing and sending them.
constexpr std::uint32_t max_attempt_count = 4;

/// How long after an abort or a stop an order in flight can still take effect.
constexpr Duration order_lifetime = 500ms;

constexpr Duration program_idle_timeout = 60s;

std::int64_t compute_step_expiry_ns(const SwitchingContext& context) {
  return to_nanoseconds(context.now + context.commit_latency + step_timeout);
}

}  // namespace

SwitchingResult make_acceptance(std::string message) {
  return {.is_accepted = true, .message = std::move(message)};
}

SwitchingResult make_refusal(std::string_view reason, std::string message,
                             std::vector<FeederId> feeders) {
  return {
      .reason = std::string(reason), .message = std::move(message), .feeders = std::move(feeders)};
}

std::string join_items(std::vector<std::string> items) {
  if (const std::size_t count = items.size(); count > max_feeders_per_substation) {
    items.resize(max_feeders_per_substation);
    items.push_back(fmt::format("and {} more", count - items.size()));
  }
  return items.empty() ? "none" : fmt::format("{}", fmt::join(items, ", "));
}

wire::SwitchingProgram make_program(const std::string& operator_name, GridTime now) {
  wire::SwitchingProgram program;
  program.set_status(wire::PROGRAM_RUNNING);
  program.set_operator_name(operator_name);
  program.set_started_ns(to_nanoseconds(now));
  return program;
}

bool cancel_step(wire::SwitchingProgram& program) {
  if (!program.has_step() || program.step().is_cancelled()) {
    return false;
  }
  program.mutable_step()->set_is_cancelled(true);
  return true;
}

void end_program(wire::SwitchingProgram& program, wire::ProgramStatus status,
                 std::string_view reason) {
  program.set_status(status);
  program.set_stop_reason(std::string(reason));
  cancel_step(program);
}

bool has_timed_out(const wire::SwitchingProgram& program, BreakerOperation operation,
                   GridTime now) {
  // A request that adds to a manual shed is accepted at once, so it gets a whole timeout.
  const std::int64_t start_ns = std::max(
      program.started_ns(), operation == BreakerOperation::open ? program.last_requested_ns() : 0);
  const GridTime idle_since = to_grid_time(std::max(start_ns, program.last_step_ns()));
  return now - idle_since > program_idle_timeout;
}

bool has_obeyed(const wire::SwitchTarget& target, BreakerOperation operation,
                const SwitchingContext& context) {
  const BreakerState& breaker = context.feeders[target.feeder()].breaker;
  return breaker.operation_count > target.operation_count() ||
         (breaker.operation_count == target.operation_count() &&
          breaker.is_open == (operation == BreakerOperation::open));
}

bool has_failed(const wire::SwitchingProgram& program, FeederId feeder) {
  return std::ranges::count(program.failed_feeders(), to_index(feeder)) > 0;
}

wire::SwitchTarget make_target(FeederId feeder, const SwitchingContext& context) {
  wire::SwitchTarget target;
  target.set_feeder(to_index(feeder));
  target.set_operation_count(context[feeder].breaker.operation_count);
  target.set_load_mw(static_cast<float>(context[feeder].load_mw));
  return target;
}

void count_operation(const wire::SwitchTarget& target, wire::SwitchingProgram& program) {
  program.set_switched_mw(program.switched_mw() + target.load_mw());
  program.set_switched_count(program.switched_count() + 1);
}

void start_step(wire::SwitchingProgram& program, const std::vector<FeederId>& feeders,
                const SwitchingContext& context) {
  wire::SwitchingStep& step = *program.mutable_step();
  for (const FeederId feeder : feeders) {
    *step.add_targets() = make_target(feeder, context);
  }
  step.set_expiry_ns(compute_step_expiry_ns(context));
  step.set_attempt_count(1);
  step.set_started_ns(to_nanoseconds(context.now));
}

bool resolve_step(wire::SwitchingProgram& program, BreakerOperation operation,
                  const SwitchingContext& context) {
  wire::SwitchingStep& step = *program.mutable_step();
  const GridTime expiry = to_grid_time(step.expiry_ns());
  const auto is_done = [&](const wire::SwitchTarget& target) {
    return has_obeyed(target, operation, context);
  };
  if (!std::all_of(step.targets().begin(), step.targets().end(), is_done)) {
    if (context.now <= expiry) {
      return false;
    }
    const auto may_obey = [&](const wire::SwitchTarget& target) {
      const SwitchingFeeder& feeder = context.feeders[target.feeder()];
      return !is_done(target) && feeder.is_known && feeder.is_relay_reachable && !feeder.is_stuck;
    };
    // A restore that has only failed so far tries other breakers first, and these again later.
    const bool is_searching = operation == BreakerOperation::close &&
                              program.switched_count() == 0 && !program.failed_feeders().empty();
    if (!step.is_cancelled() && !is_searching && step.attempt_count() < max_attempt_count &&
        std::any_of(step.targets().begin(), step.targets().end(), may_obey)) {
      step.set_attempt_count(step.attempt_count() + 1);
      step.set_expiry_ns(compute_step_expiry_ns(context));
      return true;
    }
  }
  for (const wire::SwitchTarget& target : step.targets()) {
    const FeederId feeder{target.feeder()};
    if (operation == BreakerOperation::open) {
      *program.add_pending() = target;  // `record_openings` counts it.
    } else if (is_done(target)) {
      count_operation(target, program);
    }
    if (!is_done(target) && !step.is_cancelled() && context[feeder].is_relay_reachable &&
        !has_failed(program, feeder)) {
      program.add_failed_feeders(target.feeder());
    }
  }
  program.clear_step();
  program.set_last_step_ns(to_nanoseconds(context.now));
  return true;
}

void append_step_orders(const wire::SwitchingProgram& program, BreakerOperation operation,
                        const SwitchingContext& context, std::vector<wire::SwitchOrder>& orders) {
  const GridTime expiry =
      std::min(to_grid_time(program.step().expiry_ns()), context.now + order_lifetime);
  if (program.step().is_cancelled() || expiry <= context.now) {
    return;
  }
  for (const wire::SwitchTarget& target : program.step().targets()) {
    if (!has_obeyed(target, operation, context)) {
      wire::SwitchOrder& order = orders.emplace_back();
      order.set_feeder(target.feeder());
      order.set_is_close(operation == BreakerOperation::close);
      order.set_operation_count(target.operation_count());
      order.set_expiry_ns(to_nanoseconds(expiry));
    }
  }
}

}  // namespace zomara
