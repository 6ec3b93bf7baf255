#include <algorithm>
#include <cmath>

#include "sim/verdict/checks.hpp"

namespace zomara {
namespace {

constexpr double fault_tolerance_s = 0.25;

FaultType get_fault_type(EventType type) {
  switch (type) {
    case EventType::crash:
      return FaultType::crash;
    case EventType::pause:
      return FaultType::pause;
    case EventType::isolate:
      return FaultType::isolate;
    default:
      return FaultType::breaker_stuck;
  }
}

bool is_loss_recorded(const RunRecord& record, const ScenarioEvent& event) {
  return std::ranges::any_of(record.losses, [&](const LossRow& loss) {
    return std::abs(loss.time_s - event.at_s) < loss_tolerance_s;
  });
}

/// True if `event` trips a unit that has tripped earlier, and that no event has started since.
bool is_unit_offline(const RecordIndex& run, const ScenarioEvent& event) {
  return event.type == EventType::unit_trip &&
         std::ranges::any_of(run.record.losses, [&](const LossRow& loss) {
           const auto is_restart = [&](const ScenarioEvent& other) {
             return (other.type == EventType::unit_start || other.type == EventType::black_start) &&
                    other.unit == event.unit && loss.time_s < other.at_s && other.at_s < event.at_s;
           };
           return loss.source == run.grid[event.unit].name && loss.time_s < event.at_s &&
                  std::ranges::none_of(run.scenario.events, is_restart);
         });
}

bool is_fault_recorded(const RunRecord& record, const ScenarioEvent& event) {
  const std::size_t row_count = std::ranges::count_if(record.faults, [&](const FaultRow& fault) {
    return fault.type == get_fault_type(event.type) &&
           (fault.type != FaultType::isolate || fault.direction == event.direction) &&
           std::abs(fault.start_s - event.at_s) < fault_tolerance_s;
  });
  return row_count >= (event.relays.kind == RelaySelector::Kind::random ? event.relays.count : 1);
}

}  // namespace

void check_injection(const RecordIndex& run, ViolationList& violations) {
  for (const ScenarioEvent& event : run.scenario.events) {
    if ((event.is_loss() && !is_loss_recorded(run.record, event) && !is_unit_offline(run, event)) ||
        (event.is_node_fault() && !is_fault_recorded(run.record, event))) {
      violations.add_violation("missing_event", "the record lacks the {} at {} s",
                               to_string(event.type), event.at_s);
    }
  }
}

}  // namespace zomara
