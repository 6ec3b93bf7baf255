#include <algorithm>

#include "coordinator/exploration/history.hpp"

namespace zomara::exploration {
namespace {

/// Telemetry reports a trip within its period.
constexpr Duration max_trip_delay = 1s + max_stop_delay;

/// True if one of `events` was issued between the two times, and was accepted.
bool has_command(const History& history, std::initializer_list<Event> events, GridTime from,
                 GridTime to) {
  return std::ranges::any_of(history.commands, [&](const ClientCommand& client) {
    return std::ranges::count(events, client.event) > 0 && client.is_accepted() &&
           client.command.issue_time >= from - issue_time_tolerance &&
           client.command.issue_time <= to;
  });
}

const Operation& find_opening(const History& history, const Operation& operation) {
  return *std::ranges::find_if(history.operations, [&](const Operation& other) {
    return other.feeder == operation.feeder &&
           other.state == BreakerState{operation.state.operation_count, true};
  });
}

std::size_t count_open_feeders(const History& history, GridTime time,
                               std::uint32_t first_feeder = 0) {
  std::array<bool, feeder_count> is_open{};
  for (const Operation& operation : history.operations) {
    if (operation.time <= time) {
      is_open.at(operation.feeder) = operation.state.is_open &&
                                     history.get_sources(operation).has_outage &&
                                     !history.get_sources(operation).has_other_program;
    }
  }
  return std::count(is_open.begin() + first_feeder, is_open.end(), true);
}

/// True if an abort, a cancellation or a trip has halted the program, and nothing has resumed it.
bool is_halted(const History& history, GridTime time) {
  const auto is_resumed = [&](GridTime since) {
    return has_command(history, {Event::plan_outage, Event::resume_outage, Event::end_outage},
                       since, time);
  };
  return (history.trip_time && *history.trip_time + max_trip_delay < time &&
          !is_resumed(*history.trip_time)) ||
         std::ranges::any_of(history.commands, [&](const ClientCommand& client) {
           return (client.event == Event::abort || client.event == Event::cancel_outage) &&
                  client.is_accepted() && client.answer_time + max_stop_delay < time &&
                  !is_resumed(*client.command.issue_time);
         });
}

/// `operation` followed an order of the rotating outage.
std::string_view check_operation(const History& history, const Operation& operation) {
  const GridTime end_time = history.get_sources(operation).outage_end_time;
  if (is_halted(history, operation.time)) {
    return "halted_outage_switched";
  }
  if (operation.state.is_open) {
    if (count_open_feeders(history, operation.time) == feeder_count) {
      return "outage_uncovered_largest_unit";
    }
    return operation.time > end_time + max_stop_delay ? "outage_opened_after_end" : "";
  }
  if (!history.get_sources(find_opening(history, operation)).has_outage) {
    return "outage_closed_other_opening";
  }
  // A crew can close the next group while the order for the last one is in transit.
  const bool is_early =
      operation.time < end_time && count_open_feeders(history, operation.time) == 0;
  return is_early && !history.has_any_event({Event::crew_closes_1, Event::crew_closes_and_opens_0,
                                             Event::crew_closes_and_opens_1})
             ? "outage_closed_before_next_opening"
             : "";
}

/// `closing` followed only the orders of a restore.
bool undoes_running_outage(const History& history, const Operation& closing) {
  const OrderSources opening = history.get_sources(find_opening(history, closing));
  // A later plan does not take over the feeders of one that has ended. A named shed takes over its
  // own.
  return history.get_sources(closing).was_outage_running && opening.has_outage &&
         !opening.has_other_program &&
         (closing.feeder == 2 ||
          !has_command(history, {Event::shed_0_and_1_by_name}, GridTime(), closing.time)) &&
         std::ranges::count(history.commands, Event::plan_outage, &ClientCommand::event) == 1 &&
         !history.has_event(Event::store_rolls_back);
}

}  // namespace

std::string_view find_outage_violation(const History& history) {
  for (const Operation& operation : history.operations) {
    if (history.get_sources(operation).has_outage) {
      if (const std::string_view name = check_operation(history, operation); !name.empty()) {
        return name;
      }
    } else if (!operation.state.is_open && undoes_running_outage(history, operation)) {
      return "restore_closed_rotating_feeder";
    }
  }
  const wire::SwitchingProgram& program = history.switching.rotating_outage();
  if (program.stop_reason() == "trip" && !history.trip_time) {
    return "switching_taken_for_trip";
  }
  // `find_named_shed_violation` checks the feeders that a named shed has taken over.
  const bool has_named_shed =
      has_command(history, {Event::shed_0_and_1_by_name}, GridTime(), GridTime::max());
  if (program.status() == wire::PROGRAM_COMPLETED &&
      count_open_feeders(history, GridTime::max(), has_named_shed ? 2 : 0) > 0 &&
      !history.has_any_event({Event::cancel_outage, Event::store_rolls_back})) {
    return "completed_outage_left_feeder_open";
  }
  return "";
}

}  // namespace zomara::exploration
