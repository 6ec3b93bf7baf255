#include <algorithm>

#include <fmt/core.h>

#include "coordinator/exploration/history.hpp"

namespace zomara::exploration {
namespace {

/// A breaker's travel, and one sample.
constexpr Duration max_command_delay = 100ms;
/// From a split until the coordinators hear of it, and while reports are late or lost.
constexpr Duration max_split_delay = 100ms;
constexpr Duration max_impaired_split_delay = 1500ms;

GridTime get_issue_time(const ClientCommand& client) { return client.command.issue_time.value(); }

bool is_tag_of(const ClientCommand& client, std::uint32_t feeder) {
  return (client.event == Event::tag_0 && feeder == 0) ||
         (client.event == Event::tag_1 && feeder == 1);
}

bool is_restore_of(const ClientCommand& client, std::uint32_t feeder) {
  return client.event == Event::restore_all || client.event == Event::old_restore_arrives ||
         (client.event == Event::restore_1_by_name && feeder == 1);
}

bool has_relay_failed(const History& history, std::uint32_t feeder) {
  return feeder == 1 && (history.has_event(Event::relay_1_restarts) ||
                         history.has_event(Event::relay_1_loses_disk));
}

bool is_aborted(const History& history, const ClientCommand& client, GridTime time) {
  return std::ranges::any_of(history.commands, [&](const ClientCommand& abort) {
    return abort.event == Event::abort && abort.is_accepted() &&
           get_issue_time(abort) > get_issue_time(client) + issue_time_tolerance &&
           abort.answer_time + max_stop_delay < time &&
           // A rollback loses the abort, and a client that has no answer yet repeats its command.
           (!history.has_event(Event::store_rolls_back) || client.answer_time < abort.answer_time);
  });
}

/// True if the bus was dead when `operation` was commanded, or within `hold_time` before that.
bool follows_outage(const History& history, const Operation& operation, Duration hold_time) {
  return std::ranges::any_of(history.outages, [&](const Outage& outage) {
    return outage.start + max_command_delay < operation.time &&
           operation.time - hold_time <= outage.end;
  });
}

std::string_view check_island(const History& history, const Operation& closing) {
  const bool is_impaired =
      history.has_event(Event::reports_are_late) || history.has_event(Event::reports_are_lost);
  const Duration delay = is_impaired ? max_impaired_split_delay : max_split_delay;
  if (history.reserve_loss_time &&
      *history.reserve_loss_time + delay + max_stop_delay < closing.time) {
    return "closed_without_reserve";
  }
  // An outage in which no relay took a sample had no effect on anything.
  const bool has_outage = std::ranges::any_of(
      history.outages, [](const Outage& outage) { return outage.start < outage.end; });
  return has_outage && follows_outage(history, closing, 30s) ? "closed_without_supply" : "";
}

/// True if `operation` is an opening of a dead feeder, for which an operator had asked.
bool is_dead_opening(const History& history, const Operation& operation) {
  const auto is_request = [&](const ClientCommand& client) {
    return client.event == Event::open_dead && get_issue_time(client) <= operation.time &&
           (client.is_accepted() || history.has_event(Event::store_rolls_back)) &&
           !is_aborted(history, client, operation.time);
  };
  return std::ranges::any_of(history.commands, is_request) &&
         follows_outage(history, operation, max_command_delay);
}

/// Checks a closing that Zomara commanded.
std::string_view check_closing(const History& history, const Operation& closing) {
  if (const std::string_view name = check_island(history, closing); !name.empty()) {
    return name;
  }
  const auto opening = std::ranges::find_if(history.operations, [&](const Operation& operation) {
    return operation.feeder == closing.feeder &&
           operation.state == BreakerState{closing.state.operation_count, true};
  });
  std::vector<ClientCommand> requests;
  for (const ClientCommand& client : history.commands) {
    if (is_tag_of(client, closing.feeder) && client.is_accepted() &&
        client.answer_time < closing.time) {
      return "tagged_feeder_closed";
    }
    if (is_restore_of(client, closing.feeder) && opening->time <= get_issue_time(client) &&
        get_issue_time(client) <= closing.time) {
      requests.push_back(client);
    }
  }
  // An operator who names a feeder takes responsibility for a cause that was lost.
  const bool is_cause_overridden =
      (has_relay_failed(history, closing.feeder) || history.has_event(Event::store_rolls_back)) &&
      std::ranges::count(requests, Event::restore_1_by_name, &ClientCommand::event) > 0;
  if (opening->cause == wire::CAUSE_EXTERNAL && !is_cause_overridden) {
    return "external_opening_closed";
  }
  if (history.get_sources(closing).has_outage) {
    return "";  // `find_outage_violation` checks it.
  }
  if (requests.empty()) {
    return "later_opening_closed";  // Any second closing by one restore is such a one.
  }
  // A rollback can lose a request together with the record of its order.
  if (std::ranges::none_of(requests, &ClientCommand::is_accepted) &&
      !history.has_event(Event::store_rolls_back)) {
    return "refused_restore_closed";
  }
  const auto has_ended = [&](const auto& client) {
    return is_aborted(history, client, closing.time);
  };
  return std::ranges::all_of(requests, has_ended) ? "aborted_restore_closed" : "";
}

std::string_view check_log_entry(const History& history, const Operation& operation) {
  const bool is_opening = operation.state.is_open;
  const std::vector<LogEntry>& entries = is_opening ? history.openings : history.closings;
  const auto is_match = [&](const LogEntry& entry) {
    return get_opening_key(entry.record) ==
           OpeningKey{operation.feeder, operation.state.operation_count};
  };
  if (std::ranges::count_if(entries, is_match) != 1) {
    return "not_logged_once";
  }
  const wire::LogRecord& record = std::ranges::find_if(entries, is_match)->record;
  const wire::OpeningCause cause = is_opening ? record.cause() : record.closing().cause();
  const std::int64_t time_ns = is_opening ? record.opened_ns() : record.closing().closed_ns();
  if ((cause != wire::CAUSE_UNKNOWN && cause != operation.cause) ||
      (time_ns != 0 && std::chrono::abs(to_grid_time(time_ns) - operation.time) > sample_period)) {
    return "wrong_log_entry";
  }
  const bool is_lost = time_ns == 0 || (cause == wire::CAUSE_UNKNOWN &&
                                        !has_relay_failed(history, operation.feeder));
  return is_lost && !history.has_event(Event::store_rolls_back) ? "details_lost" : "";
}

std::string_view check_commands(const History& history) {
  for (std::uint32_t feeder = 0; feeder < feeder_count; ++feeder) {
    const bool is_tagged = std::ranges::any_of(history.commands, [&](const ClientCommand& client) {
      return is_tag_of(client, feeder) && client.is_accepted();
    });
    if (is_tagged != (std::ranges::count(history.tagged_feeders, feeder) > 0)) {
      return is_tagged ? "tag_lost" : "refused_tag_stored";
    }
  }
  const auto opening_count =
      std::ranges::count_if(history.operations, [&](const Operation& operation) {
        return operation.state.is_open && operation.cause == wire::CAUSE_OPERATOR &&
               !is_dead_opening(history, operation) && !history.get_sources(operation).has_outage;
      });
  std::ptrdiff_t shed_count = 0;
  for (const ClientCommand& client : history.commands) {
    if (client.is_accepted()) {
      shed_count += client.event == Event::shed_one_feeder ? 1 : 0;
      shed_count += client.event == Event::shed_0_and_1_by_name ? 2 : 0;
    }
  }
  if (opening_count > shed_count) {
    return "shed_exceeds_requests";
  }
  return history.openings.size() + history.closings.size() != history.operations.size()
             ? "false_log_entry"
             : "";
}

}  // namespace

std::string find_violation(const History& history) {
  for (const Operation& operation : history.operations) {
    std::string_view name = !operation.state.is_open && operation.cause == wire::CAUSE_OPERATOR
                                ? check_closing(history, operation)
                                : "";
    name = name.empty() && history.has_settled ? check_log_entry(history, operation) : name;
    if (!name.empty()) {
      return fmt::format("{}: {} {} of feeder {}", name,
                         operation.state.is_open ? "opening" : "closing",
                         operation.state.operation_count, operation.feeder);
    }
  }
  std::string_view name = history.has_settled ? check_commands(history) : "never_settled";
  name = name.empty() ? find_named_shed_violation(history) : name;
  return std::string(name.empty() ? find_outage_violation(history) : name);
}

}  // namespace zomara::exploration
