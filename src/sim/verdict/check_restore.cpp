#include <algorithm>

#include "sim/verdict/checks.hpp"

namespace zomara {
namespace {

constexpr double steady_hold_s = 30;
constexpr double start_deadline_s = 15;

// The system measures what the record knows exactly, so each limit has a margin either way.
constexpr double acceptance_margin_s = 0.2;
constexpr double refusal_margin_s = 3;
constexpr double closing_margin_s = 0.5;
constexpr double failover_s = 5;

using Requests = std::vector<CommandRow>;

bool is_log_complete(const RunRecord& record, const BreakerRows& openings, double time_s) {
  std::map<std::pair<FeederId, std::uint32_t>, double> commit_times_s;
  for (const LogRow& row : record.log) {
    commit_times_s[{row.feeder, row.operation_count}] = row.committed_s;
  }
  return std::ranges::all_of(openings, [&](const BreakerRow* opening) {
    const auto entry = commit_times_s.find({opening->feeder, opening->operation_count});
    return entry != commit_times_s.end() && entry->second <= time_s;
  });
}

/// True if a feeder that was open from the request to its response had no fault until `end_s`.
bool has_operable_feeder(const RecordIndex& run, const CommandRow& request,
                         const BreakerRows& openings, double end_s) {
  return std::ranges::any_of(openings, [&](const BreakerRow* opening) {
    return !run.has_position(opening->feeder, false, request.sent_s, request.received_s) &&
           !run.has_fault(opening->feeder, request.sent_s, end_s);
  });
}

/// True if a manual shed that may have been accepted was in progress together with `request`.
bool is_countermanded(const RunRecord& record, const CommandRow& request) {
  return std::ranges::any_of(record.commands, [&](const CommandRow& other) {
    return other.type == "manual_shed" && other.is_accepted.value_or(true) &&
           other.sent_s < request.received_s && request.sent_s < other.received_s;
  });
}

/// True if the reason of a refusal is that nothing could close, and the record confirms that.
bool is_restore_impossible(const RecordIndex& run, const CommandRow& request,
                           const BreakerRows& openings) {
  if (request.reason == "superseded") {
    return is_countermanded(run.record, request);
  }
  return (request.reason == "feeders_unavailable" || request.reason == "nothing_to_restore") &&
         !has_operable_feeder(run, request, openings, request.sent_s + start_deadline_s);
}

bool has_breaker_operation(const RecordIndex& run, double start_s, double end_s) {
  return std::ranges::any_of(run.record.breakers, [&](const BreakerRow& row) {
    return start_s < row.time_s && row.time_s < end_s;
  });
}

/// The answer to a restore waits for its first closing, so the time limit counts from the request.
/// A server fault inside the budget excuses neither a late start nor `feeders_unavailable`.
void check_start(const RecordIndex& run, const CommandRow& request, const BreakerRows& openings,
                 ViolationList& violations) {
  const double deadline_s = request.sent_s + start_deadline_s;
  const bool has_run = request.is_accepted.value_or(false) ||
                       request.reason == "feeders_unavailable" || request.reason == "timeout";
  if (has_run && deadline_s < run.scenario.duration_s &&
      !has_breaker_operation(run, request.sent_s, deadline_s) &&
      has_operable_feeder(run, request, openings, deadline_s) &&
      !run.exceeds_server_budget(request.sent_s, deadline_s)) {
    violations.add_violation("not_started",
                             "restore at {:.2f} s closed no operable feeder within {} s",
                             request.sent_s, start_deadline_s);
  }
}

/// True if the first closing in `island` after `request` followed too little steady frequency.
bool has_early_closing(const RecordIndex& run, const CommandRow& request,
                       const BreakerRows& island) {
  const auto closing = std::ranges::find_if(run.record.breakers, [&](const BreakerRow& row) {
    return row.operation == BreakerOperation::close && row.time_s >= request.sent_s &&
           std::ranges::count(island, row.feeder, &BreakerRow::feeder) > 0 &&
           !run.is_local_switching(row);
  });
  return closing != run.record.breakers.end() &&
         !run.is_steady(closing->time_s - steady_hold_s + closing_margin_s,
                        closing->time_s - closing_margin_s, band_margin_hz,
                        run.get_bus(closing->feeder));
}

/// Returns the `openings` of each set of buses that have shared their islands throughout the hold
/// time before `time_s`. Those of a rejoined island have had different frequencies.
std::vector<BreakerRows> group_by_history(const RecordIndex& run, const BreakerRows& openings,
                                          double time_s) {
  std::vector<BreakerRows> groups = run.group_by_island(openings, time_s - steady_hold_s);
  for (const IslandRow& change : run.record.islands) {
    if (change.time_s > time_s - steady_hold_s && change.time_s <= time_s) {
      for (const BreakerRows& group : std::exchange(groups, {})) {
        std::ranges::move(run.group_by_island(group, change.time_s), std::back_inserter(groups));
      }
    }
  }
  return groups;
}

/// True if some island of `openings` was steady. Each other island must not start with the restore,
/// and must be steady before it starts later.
bool is_closing_steady(const RecordIndex& run, const CommandRow& request,
                       const BreakerRows& openings) {
  const auto is_closed_soon = [&](const BreakerRow* opening) {
    return run.is_open(opening->feeder, request.sent_s) &&
           run.has_position(opening->feeder, false, request.sent_s,
                            request.sent_s + start_deadline_s);
  };
  bool has_steady_island = false;
  for (const BreakerRows& island : group_by_history(run, openings, request.sent_s)) {
    if (run.is_steady(request.received_s - steady_hold_s + acceptance_margin_s,
                      request.sent_s - acceptance_margin_s, band_margin_hz,
                      run.get_bus(island.front()->feeder))) {
      has_steady_island = true;
    } else if (std::ranges::any_of(island, is_closed_soon) ||
               has_early_closing(run, request, island)) {
      return false;
    }
  }
  return has_steady_island;
}

/// True if an island with one of `openings` still open has certainly been steady for long enough,
/// and all of its breakers could be read.
bool has_restorable_island(const RecordIndex& run, const CommandRow& request,
                           BreakerRows openings) {
  std::erase_if(openings,
                [&](const BreakerRow* row) { return !run.is_open(row->feeder, request.sent_s); });
  return std::ranges::any_of(
      run.group_by_island(openings, request.sent_s), [&](const BreakerRows& island) {
        const BusId bus = run.get_bus(island.front()->feeder);
        const auto is_steady = [&](const Substation& substation) {
          return !run.islands.is_connected(bus, substation.bus, request.sent_s) ||
                 run.is_steady(request.sent_s - steady_hold_s - refusal_margin_s,
                               request.received_s, -band_margin_hz, substation.bus);
        };
        return std::ranges::all_of(run.grid.substations, is_steady) &&
               !run.has_unobservable_substation(request.sent_s - refusal_margin_s,
                                                request.received_s, bus);
      });
}

/// Returns the openings of each island in which a breaker closed between `request` and the next
/// one. If none closed, it returns those of every island.
std::vector<BreakerRows> list_restored_islands(const RecordIndex& run, const CommandRow& request,
                                               const BreakerRows& openings) {
  double end_s = infinite_s;
  for (const CommandRow& other : run.record.commands) {
    if (other.type == "restore" && other.sent_s > request.sent_s &&
        other.is_accepted.value_or(true)) {
      end_s = std::min(end_s, std::max(other.sent_s, request.received_s));
    }
  }
  const auto has_closed = [&](const BreakerRow* opening) {
    return run.is_open(opening->feeder, request.sent_s) &&
           run.has_position(opening->feeder, false, request.sent_s, end_s);
  };
  std::vector<BreakerRows> islands = run.group_by_island(openings, request.sent_s);
  if (std::ranges::any_of(openings, has_closed)) {
    std::erase_if(islands, [&](const BreakerRows& island) {
      return std::ranges::none_of(island, has_closed);
    });
  }
  return islands;
}

/// `openings` are those before `request`, and there is at least one.
void check_acceptance(const RecordIndex& run, const CommandRow& request,
                      const BreakerRows& openings, ViolationList& violations) {
  const std::string label = fmt::format("restore at {:.2f} s was accepted", request.sent_s);
  if (!is_closing_steady(run, request, openings)) {
    violations.add_violation("not_steady", "{} before frequency had been steady for {} s", label,
                             steady_hold_s);
  }
  for (const BreakerRows& island : list_restored_islands(run, request, openings)) {
    if (!is_log_complete(run.record, island, request.received_s)) {
      violations.add_violation("incomplete_log", "{} with an incomplete log", label);
    }
    for (const Substation& substation : run.grid.substations) {
      if (run.islands.is_connected(run.get_bus(island.front()->feeder), substation.bus,
                                   request.sent_s) &&
          run.is_unreachable(substation, island.back()->time_s, request.received_s)) {
        violations.add_violation("unread_substation", "{} with {} unreachable since the incident",
                                 label, substation.name);
      }
    }
  }
  const double deadline_s = request.received_s + start_deadline_s;
  const bool accepts_opening = is_countermanded(run.record, request);
  const auto is_first_step = [&](const BreakerRow& row) {
    return (row.operation == BreakerOperation::close || accepts_opening) &&
           request.sent_s < row.time_s && row.time_s < deadline_s;
  };
  if (deadline_s < run.scenario.duration_s &&
      std::ranges::none_of(run.record.breakers, is_first_step)) {
    violations.add_violation("not_started", "{} and closed nothing within {} s", label,
                             start_deadline_s);
  }
}

bool may_refuse(const RecordIndex& run, const Requests& requests, const CommandRow& request,
                const BreakerRows& openings, bool is_impossible) {
  const bool is_repeated = std::ranges::any_of(requests, [&](const CommandRow& other) {
    return other.is_accepted.value_or(false) && openings.back()->time_s < other.sent_s &&
           other.sent_s < request.sent_s;
  });
  // No system can start an impossible restore. It is reported only where nothing else could explain
  // the refusal (journal/verdict.md).
  const int server_fault_count =
      run.count_server_faults(request.sent_s - failover_s, request.received_s);
  if (is_impossible && (is_repeated || server_fault_count > 0)) {
    return true;
  }
  return request.reason == "no_headroom" || server_fault_count > 1 ||
         !has_restorable_island(run, request, openings);
}

void check_request(const RecordIndex& run, const Requests& requests, const CommandRow& request,
                   ViolationList& violations) {
  const BreakerRows openings(
      run.openings.begin(),
      std::ranges::lower_bound(run.openings, request.sent_s, {}, &BreakerRow::time_s));
  if (std::ranges::none_of(openings, [&](const BreakerRow* opening) {
        return run.is_open(opening->feeder, request.sent_s);
      })) {
    return;
  }
  check_start(run, request, openings, violations);
  if (request.is_accepted.value_or(false)) {
    check_acceptance(run, request, openings, violations);
    return;
  }
  const bool is_impossible = is_restore_impossible(run, request, openings);
  if (!may_refuse(run, requests, request, openings, is_impossible)) {
    violations.add_violation(is_impossible ? "no_operable_breaker" : "wrong_refusal",
                             "restore at {:.2f} s was refused ({}) although its conditions held",
                             request.sent_s, request.reason);
  }
}

bool is_authorized(const RecordIndex& run, const Requests& requests, const BreakerRow& closing) {
  double opened_s = infinite_s;
  for (const BreakerRow* row : run.get_operations(closing.feeder)) {
    if (row->time_s >= closing.time_s) {
      break;
    }
    opened_s = row->time_s;
    if (row->operation == BreakerOperation::open && row->mode != TripMode::operator_command &&
        closing.time_s - row->time_s < steady_hold_s - closing_margin_s) {
      return false;
    }
  }
  // A request without a response may have been accepted.
  return std::ranges::any_of(requests, [&](const CommandRow& request) {
    return request.is_accepted.value_or(true) && opened_s < request.sent_s &&
           request.sent_s < closing.time_s;
  });
}

}  // namespace

void check_restore(const RecordIndex& run, ViolationList& violations) {
  Requests requests = run.record.commands;
  std::erase_if(requests, [](const CommandRow& row) { return row.type != "restore"; });
  if (std::ssize(requests) <
      std::ranges::count(run.scenario.events, EventType::restore, &ScenarioEvent::type)) {
    violations.add_violation("missing_request", "the record lacks a restore of the scenario");
  }
  for (const CommandRow& request : requests) {
    check_request(run, requests, request, violations);
  }
  check_headroom(run, requests, violations);
  for (const BreakerRow& row : run.record.breakers) {
    if (row.operation != BreakerOperation::close || run.is_local_switching(row)) {
      continue;
    }
    if (run.get_frequency_range(row.time_s - steady_hold_s + closing_margin_s,
                                row.time_s - closing_margin_s, run.get_bus(row.feeder))
            .min_hz == 0) {
      violations.add_violation("closed_without_supply",
                               "{} closed at {:.2f} s, within {} s of a loss of voltage",
                               run.get_name(row.feeder), row.time_s, steady_hold_s);
    }
    if (!is_authorized(run, requests, row)) {
      violations.add_violation("unauthorized_close",
                               "{} closed at {:.2f} s without an accepted restore",
                               run.get_name(row.feeder), row.time_s);
    }
  }
}

}  // namespace zomara
