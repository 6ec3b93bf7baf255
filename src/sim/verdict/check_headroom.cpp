#include <algorithm>

#include "sim/verdict/checks.hpp"

namespace zomara {
namespace {

// The restore policy of docs/operations.md.
constexpr double reserve_share = 0.05;
constexpr double pickup_factor = 1.3;

/// The share of capacity that covers telemetry noise and load wander, either way.
constexpr double margin_share = 0.01;
/// A change of generation shows in averaged telemetry within this time.
constexpr int telemetry_lag_s = 10;
/// A restore that can close a feeder does so at least this often.
constexpr double max_step_interval_s = 15;
/// A step may wait until frequency is in the inner half of the steady band.
constexpr double step_band_margin_hz = -0.11;
/// The hold time of a restore, and the margin within which a refusal is right too.
constexpr double certain_hold_s = 33;

double get_spare_mw(const FrequencyRow& row, double share) {
  return row.headroom_mw - share * row.capacity_mw;
}

/// The pickup for which generation certainly had headroom throughout the interval.
double get_restorable_mw(const RecordIndex& run, BusId bus, double start_s, double end_s) {
  const auto rows = run.get_frequency(start_s - telemetry_lag_s, end_s, bus);
  double restorable_mw = rows.empty() ? 0 : std::numeric_limits<double>::infinity();
  for (const FrequencyRow& row : rows) {
    restorable_mw = std::min(restorable_mw, get_spare_mw(row, reserve_share + margin_share));
  }
  return restorable_mw;
}

/// The openings before `request` that no closing has undone by `time_s`.
BreakerRows list_unrestored(const RecordIndex& run, const CommandRow& request, double time_s) {
  BreakerRows openings = run.openings;
  std::erase_if(openings, [&](const BreakerRow* opening) {
    return opening->time_s >= request.sent_s || run.is_local_switching(*opening) ||
           run.has_position(opening->feeder, false, opening->time_s, time_s);
  });
  return openings;
}

/// Feeders close in rank order, so the next one may be the largest.
bool can_restore_each(const BreakerRows& openings, double restorable_mw) {
  return !openings.empty() && std::ranges::all_of(openings, [&](const BreakerRow* opening) {
    return pickup_factor * std::abs(opening->mw) < restorable_mw;
  });
}

void check_refusal(const RecordIndex& run, const CommandRow& request, ViolationList& violations) {
  for (const BreakerRows& openings :
       run.group_by_island(list_unrestored(run, request, request.received_s), request.sent_s)) {
    const BusId bus = run.get_bus(openings.front()->feeder);
    // The pickup of a recent step counts twice until telemetry shows all of it.
    const double restorable_mw = get_restorable_mw(run, bus, request.sent_s, request.received_s) -
                                 pickup_factor * run.get_closed_mw(request.sent_s - telemetry_lag_s,
                                                                   request.received_s, bus);
    if (can_restore_each(openings, restorable_mw)) {
      violations.add_violation(
          "wrong_no_headroom",
          "restore at {:.2f} s was refused (no_headroom) with {:.1f} MW above the spinning reserve",
          request.sent_s, restorable_mw);
    }
  }
}

/// A step also waits for the table of each relay that has just become unreachable.
double get_step_deadline_s(const RecordIndex& run, double last_step_s) {
  const double deadline_s = last_step_s + max_step_interval_s;
  const bool has_new_fault = std::ranges::any_of(run.record.faults, [&](const FaultRow& fault) {
    return last_step_s - table_max_age_s <= fault.start_s && fault.start_s <= deadline_s;
  });
  return deadline_s + (has_new_fault ? table_max_age_s : 0);
}

/// True if `request` closed a breaker by `end_s` at a bus that was connected to `bus` both at the
/// start and at the end of the hold time.
bool has_closing_in_island(const RecordIndex& run, const CommandRow& request, BusId bus,
                           double end_s) {
  for (const CommandRow& later : run.record.commands) {
    if (later.type == request.type && later.sent_s > request.sent_s &&
        later.is_accepted.value_or(true)) {
      end_s = std::min(end_s, later.sent_s);
    }
  }
  return std::ranges::any_of(run.record.breakers, [&](const BreakerRow& row) {
    return row.operation == BreakerOperation::close && request.sent_s < row.time_s &&
           row.time_s <= end_s && !run.is_local_switching(row) &&
           run.islands.is_connected(bus, run.get_bus(row.feeder), request.sent_s) &&
           run.islands.is_connected(bus, run.get_bus(row.feeder), request.sent_s - certain_hold_s);
  });
}

void check_completion(const RecordIndex& run, const CommandRow& request,
                      ViolationList& violations) {
  double end_s = get_step_deadline_s(run, request.received_s);
  for (const BreakerRow& row : run.record.breakers) {
    if (request.received_s < row.time_s && row.time_s <= end_s) {
      end_s = get_step_deadline_s(run, row.time_s);
    }
  }
  const bool is_stopped = std::ranges::any_of(run.record.commands, [&](const CommandRow& command) {
    return command.type == "manual_shed" && request.sent_s <= command.received_s &&
           command.sent_s <= end_s;
  });
  if (is_stopped || end_s > run.scenario.duration_s ||
      run.exceeds_server_budget(request.sent_s, end_s)) {
    return;
  }
  for (const BreakerRows& openings :
       run.group_by_island(list_unrestored(run, request, end_s), end_s)) {
    const BusId bus = run.get_bus(openings.front()->feeder);
    if (run.has_unobservable_substation(request.sent_s, end_s, bus)) {
      continue;
    }
    // Once the grid has divided, the acceptance may have been for another island or substation.
    const auto is_in_scope = [&](const BreakerRow* opening) {
      const BusId own_bus = run.get_bus(opening->feeder);
      return run.islands.find_island(own_bus, request.sent_s) == nullptr ||
             has_closing_in_island(run, request, own_bus, end_s) ||
             run.is_steady(request.sent_s - certain_hold_s, request.sent_s, -band_margin_hz,
                           own_bus);
    };
    const bool is_steady =
        run.is_steady(request.sent_s, end_s, -band_margin_hz, bus) &&
        run.is_steady(end_s - max_step_interval_s / 2, end_s, step_band_margin_hz, bus);
    const auto operable_count = std::ranges::count_if(openings, [&](const BreakerRow* opening) {
      return !run.has_fault(opening->feeder, opening->time_s, end_s) && is_in_scope(opening);
    });
    const double restorable_mw = get_restorable_mw(run, bus, request.sent_s, end_s);
    if (is_steady && operable_count > 0 && can_restore_each(openings, restorable_mw)) {
      violations.add_violation(
          "under_restore",
          "restore at {:.2f} s left {} feeders open with {:.1f} MW above the spinning reserve",
          request.sent_s, operable_count, restorable_mw);
    }
  }
}

/// True if some reading that telemetry may still show had headroom for every closing since then.
bool keeps_reserve(const RecordIndex& run, const BreakerRow& closing) {
  const BusId bus = run.get_bus(closing.feeder);
  for (int lag_s = 1; lag_s <= telemetry_lag_s; ++lag_s) {
    const auto rows = run.get_frequency(closing.time_s - lag_s, closing.time_s, bus);
    if (rows.empty() || rows.front().capacity_mw == 0 ||
        run.get_closed_mw(rows.front().time_s, closing.time_s, bus) <=
            get_spare_mw(rows.front(), reserve_share - margin_share)) {
      return true;
    }
  }
  return false;
}

}  // namespace

void check_headroom(const RecordIndex& run, const std::vector<CommandRow>& requests,
                    ViolationList& violations) {
  for (const CommandRow& request : requests) {
    if (request.is_accepted.value_or(false)) {
      check_completion(run, request, violations);
    } else if (request.reason == "no_headroom") {
      check_refusal(run, request, violations);
    }
  }
  for (const BreakerRow& row : run.record.breakers) {
    if (row.operation == BreakerOperation::close && row.mw > 0 && !run.is_local_switching(row) &&
        !keeps_reserve(run, row)) {
      violations.add_violation("over_restore",
                               "{} closed at {:.2f} s and used the spinning reserve",
                               run.get_name(row.feeder), row.time_s);
    }
  }
}

}  // namespace zomara
