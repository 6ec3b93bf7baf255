#include "coordinator/exploration/history.hpp"

namespace zomara::exploration {
namespace {

bool is_open_at_end(const History& history, std::uint32_t feeder) {
  return std::ranges::find(history.operations.rbegin(), history.operations.rend(), feeder,
                           &Operation::feeder)
      ->state.is_open;
}

/// True if a restore or an abort that was issued with or after `shed` was accepted.
bool is_countermanded(const History& history, const ClientCommand& shed) {
  return std::ranges::any_of(history.commands, [&](const ClientCommand& client) {
    return (client.event == Event::restore_all || client.event == Event::restore_1_by_name ||
            client.event == Event::restore_other_bus || client.event == Event::abort) &&
           client.is_accepted() &&
           *client.command.issue_time >= *shed.command.issue_time - issue_time_tolerance;
  });
}

}  // namespace

std::string_view find_named_shed_violation(const History& history) {
  const auto is_unfinished = [&](const ClientCommand& client) {
    return client.event == Event::shed_0_and_1_by_name && client.is_accepted() &&
           !is_countermanded(history, client) &&
           !(is_open_at_end(history, 0) && is_open_at_end(history, 1));
  };
  if (std::ranges::none_of(history.commands, is_unfinished) ||
      history.has_any_event({Event::crew_closes_1, Event::store_rolls_back})) {
    return "";
  }
  if (history.switching.manual_shed().status() == wire::PROGRAM_COMPLETED) {
    return "named_shed_undone";
  }
  if (!history.has_shed_alarm) {
    return "named_shed_stopped_without_alarm";
  }
  // No order can open a feeder that ignores it, has no voltage, or is too large for its island.
  return history.has_any_event({Event::orders_are_lost, Event::orders_are_expired, Event::bus_dies,
                                Event::island_has_no_reserve})
             ? ""
             : "named_shed_stopped";
}

}  // namespace zomara::exploration
