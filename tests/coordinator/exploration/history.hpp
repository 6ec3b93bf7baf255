#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "coordinator/exploration/substation.hpp"
#include "coordinator/node/command.hpp"
#include "coordinator/state/event_log.hpp"
#include "coordinator/switching/switching.pb.h"

namespace zomara::exploration {

/// A restore closes feeder 1 first, and feeder 0 about a second later.
enum class Event : std::uint8_t {
  restore_all,
  restore_1_by_name,
  shed_one_feeder,
  abort,
  tag_0,
  tag_1,
  crew_closes_1,
  crew_closes_and_opens_0,
  crew_closes_and_opens_1,
  line_fault_on_1,
  relay_1_restarts,
  relay_1_loses_disk,
  leader_restarts,
  leader_pauses,
  leader_loses_store,  ///< Its writes arrive after its successor's.
  store_rolls_back,
  orders_are_late,     ///< Within their lifetime.
  orders_are_expired,  ///< Later than that.
  orders_are_lost,     ///< For longer than a request waits.
  reports_are_late,
  reports_are_lost,
  messages_repeat,        ///< Every one so far, in both directions.
  island_has_no_reserve,  ///< The substation separates, with no excursion.
  other_island_is_disturbed,
  bus_dies,
  bus_is_energized,
  open_dead,
  shed_0_and_1_by_name,
  links_fail,   ///< Nothing passes in either direction for 3 s.
  plan_outage,  ///< Feeder 0 or 1 is off for one slot, and the other for a second one.
  resume_outage,
  end_outage,
  cancel_outage,
  unit_trips,
  commands_are_delayed,  ///< The next one reaches no coordinator for 2 s.
  old_restore_arrives,   ///< It was issued between the first openings of feeders 0 and 1.
  restore_other_bus,     ///< That bus has no feeders.
};

/// The later events concern only a rotating outage.
inline constexpr std::size_t common_event_count = static_cast<std::size_t>(Event::plan_outage);
/// The later events occur only in the fixed start of a schedule.
inline constexpr std::size_t outage_event_count =
    static_cast<std::size_t>(Event::commands_are_delayed);
/// Commands that are issued closer together apply in order of arrival.
inline constexpr Duration issue_time_tolerance = 100ms;
/// An order's lifetime, and the breaker's travel.
inline constexpr Duration max_stop_delay = 600ms;

inline constexpr Duration outage_slot_duration = 10s;

/// Indexed by `Event`.
inline constexpr std::array<std::string_view, 37> event_names = {"restore_all",
                                                                 "restore_1_by_name",
                                                                 "shed_one_feeder",
                                                                 "abort",
                                                                 "tag_0",
                                                                 "tag_1",
                                                                 "crew_closes_1",
                                                                 "crew_closes_and_opens_0",
                                                                 "crew_closes_and_opens_1",
                                                                 "line_fault_on_1",
                                                                 "relay_1_restarts",
                                                                 "relay_1_loses_disk",
                                                                 "leader_restarts",
                                                                 "leader_pauses",
                                                                 "leader_loses_store",
                                                                 "store_rolls_back",
                                                                 "orders_are_late",
                                                                 "orders_are_expired",
                                                                 "orders_are_lost",
                                                                 "reports_are_late",
                                                                 "reports_are_lost",
                                                                 "messages_repeat",
                                                                 "island_has_no_reserve",
                                                                 "other_island_is_disturbed",
                                                                 "bus_dies",
                                                                 "bus_is_energized",
                                                                 "open_dead",
                                                                 "shed_0_and_1_by_name",
                                                                 "links_fail",
                                                                 "plan_outage",
                                                                 "resume_outage",
                                                                 "end_outage",
                                                                 "cancel_outage",
                                                                 "unit_trips",
                                                                 "commands_are_delayed",
                                                                 "old_restore_arrives",
                                                                 "restore_other_bus"};

struct ScheduledEvent {
  Duration time{};
  Event event{};
};

/// In order of time.
using Schedule = std::vector<ScheduledEvent>;

/// A defect that the test adds at a boundary of the shipped code.
enum class PlantedFault : std::uint8_t {
  none,
  orders_never_expire,
  rollback_has_no_mark,
  retry_has_new_request_id,
  records_are_acknowledged_early,
  split_is_not_reported,
  dead_time_is_not_reported,
  orders_ignore_voltage,
};

/// An operator's command, which its client repeats until it has an answer.
struct ClientCommand {
  Event event{};
  OperatorCommand command;
  std::optional<stored::AuditEntry> answer;
  GridTime answer_time;
  GridTime next_attempt_time;

  bool is_accepted() const { return answer && answer->is_accepted(); }
};

/// An interval in which the substation had no voltage.
struct Outage {
  GridTime start;
  GridTime end = GridTime::max();
};

/// Which programs sent orders for one operation of a breaker.
struct OrderSources {
  bool has_outage = false;
  bool has_other_program = false;
  bool was_outage_running = false;  ///< When the other program's order was sent.
  GridTime outage_end_time;         ///< Of the plan that sent its last order.
};

/// A feeder, and its breaker's count and position after an operation.
using OperationKey = std::tuple<std::uint32_t, std::uint32_t, bool>;

/// What happened in one run.
struct History {
  Schedule schedule;
  std::vector<Operation> operations;
  std::vector<ClientCommand> commands;
  bool has_settled = false;  ///< Every command has an answer, and the logs are complete.
  std::vector<LogEntry> openings;
  std::vector<LogEntry> closings;
  std::vector<std::uint32_t> tagged_feeders;
  std::optional<GridTime> reserve_loss_time;
  std::vector<Outage> outages;
  wire::SwitchingState switching;  ///< At the end.
  bool has_shed_alarm = false;     ///< At the end.
  std::optional<GridTime> trip_time;
  std::map<OperationKey, OrderSources> order_sources;

  OrderSources get_sources(const Operation& operation) const {
    const auto match = order_sources.find(
        {operation.feeder, operation.state.operation_count, operation.state.is_open});
    return match != order_sources.end() && operation.cause == wire::CAUSE_OPERATOR ? match->second
                                                                                   : OrderSources();
  }

  bool has_event(Event event) const {
    return std::ranges::count(schedule, event, &ScheduledEvent::event) > 0;
  }
  bool has_any_event(std::initializer_list<Event> events) const {
    return std::ranges::any_of(events, [&](Event event) { return has_event(event); });
  }
};

/// Runs `schedule` on two real coordinators and three real relays, until they have settled.
History run_schedule(const Schedule& schedule, PlantedFault fault);

/// Returns the name of the first promise of a rotating outage that `history` breaks, if any.
std::string_view find_outage_violation(const History& history);

/// Returns the name of the first promise of a named shed that `history` breaks, if any.
std::string_view find_named_shed_violation(const History& history);

/// Returns the first broken promise, starting with its name, or an empty string.
std::string find_violation(const History& history);

}  // namespace zomara::exploration
