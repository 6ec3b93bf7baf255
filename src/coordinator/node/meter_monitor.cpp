#include "coordinator/node/meter_monitor.hpp"

#include <array>
#include <cmath>

#include <fmt/format.h>

#include "common/protocol/meter_reading.hpp"
#include "coordinator/node/coverage.hpp"
#include "coordinator/node/server_monitor.hpp"

namespace zomara {
namespace {

/// A scan without a date may be this much older than its `measured_time`.
constexpr Duration max_scan_lag = 3s;
/// A working meter's MW or Mvar changes sooner, from noise and from the swings of load.
constexpr Duration min_frozen_time = 5s;
/// The rest of an interval, and as long again for its summary to arrive.
constexpr Duration scan_hold_time = 2 * meter_summary_period;
constexpr Duration history_duration = max_telemetry_age + max_scan_lag + 2 * scan_hold_time;

/// An error of a unit's output is an error of the shed for its trip. This is half of the tolerance.
constexpr double max_output_error = (1 - min_shed_share) / 2;
/// Of `rating_mva`: twice the full-scale error of a class 0.5 transducer.
constexpr double max_rating_error = 0.01;

std::int64_t get_interval_index(GridTime time) {
  return time.time_since_epoch() / meter_summary_period;
}

bool is_valid_range(const wire::MeterRange& range) {
  return has_reading(range) && range.min_mw() <= range.max_mw() &&
         range.min_mvar() <= range.max_mvar() &&
         std::isfinite(range.offset_mw() + range.energy_mwh());
}

bool is_frozen(const wire::MeterRange& range) {
  // An offline unit, or an inverter at night, can read exactly 0.
  return range.min_mw() == range.max_mw() && range.min_mvar() == range.max_mvar() &&
         range.max_mw() != 0;
}

MeterHealth compare_with_scan(const Unit& unit, const wire::MeterRange& range, bool is_online,
                              double output_mw) {
  if (!(is_online ? range.was_online() : range.was_offline())) {
    return MeterHealth::wrong_status;
  }
  const double tolerance_mw =
      max_output_error * std::abs(output_mw) + max_rating_error * unit.rating_mva;
  return output_mw < range.min_mw() - tolerance_mw || output_mw > range.max_mw() + tolerance_mw
             ? MeterHealth::wrong_output
             : MeterHealth::healthy;
}

}  // namespace

std::string_view to_string(MeterHealth health) {
  constexpr std::array<std::string_view, 7> names = {
      "unknown", "unverified", "healthy", "silent", "frozen", "wrong_status", "wrong_output"};
  return names.at(to_index(health));
}

void MeterMonitor::set_units(GridTime now, const std::vector<UnitId>& units) {
  std::erase_if(histories_,
                [&](const auto& entry) { return std::ranges::count(units, entry.first) == 0; });
  for (const UnitId unit : units) {
    // A reloaded file can list a unit that the running process's grid lacks.
    if (to_index(unit) < grid_->units.size()) {
      histories_.try_emplace(unit, History{now});
    }
  }
  has_unit_list_ = true;
}

bool MeterMonitor::add_summary(GridTime now, const wire::MeterSummary& summary) {
  if (summary.interval_index() > get_interval_index(now) ||
      !std::ranges::all_of(summary.ranges(), is_valid_range)) {
    return false;
  }
  const std::int64_t oldest_index = get_interval_index(now - history_duration);
  for (const wire::MeterRange& range : summary.ranges()) {
    const UnitId unit{range.unit()};
    // A concentrator on the next revision can have more units.
    if (has_unit_list_ ? histories_.contains(unit) : range.unit() < grid_->units.size()) {
      auto& ranges = histories_.try_emplace(unit, History{now}).first->second.ranges;
      merge_range(range, ranges[summary.interval_index()]);
      ranges.erase(ranges.begin(), ranges.lower_bound(oldest_index));
    }
  }
  return true;
}

void MeterMonitor::follow_telemetry(GridTime now, const UnitTracker& telemetry) {
  if (!telemetry.is_current(now)) {
    scan_ = next_scan_ = {};
  } else if (now - next_scan_.measured_time >= scan_hold_time) {
    scan_ = std::exchange(next_scan_, telemetry.get_state());
  }
}

/// Returns nothing unless every interval from that of `time` to the newest has a reading.
std::optional<wire::MeterRange> MeterMonitor::merge_since(const History& history, GridTime time) {
  wire::MeterRange merged;
  std::int64_t expected_index = get_interval_index(time);
  for (auto entry = history.ranges.lower_bound(expected_index); entry != history.ranges.end();
       ++entry) {
    if (entry->first != expected_index++) {
      return std::nullopt;
    }
    merge_range(entry->second, merged);
  }
  return has_reading(merged) ? std::optional(merged) : std::nullopt;
}

MeterHealth MeterMonitor::evaluate_health(GridTime now, UnitId unit) const {
  const History& history = histories_.at(unit);
  if (history.ranges.empty()) {
    return now - history.start_time < ServerMonitor::settling_time ? MeterHealth::unknown
                                                                   : MeterHealth::silent;
  }
  const GridTime end_time((history.ranges.rbegin()->first + 1) * meter_summary_period);
  if (now - end_time > ServerMonitor::silence_timeout) {
    return MeterHealth::silent;
  }
  const auto recent_range = merge_since(history, end_time - min_frozen_time);
  if (recent_range && is_frozen(*recent_range)) {
    return MeterHealth::frozen;
  }
  // The range must contain the instant of the scan, so that no true change reads as an error.
  const auto scan_range = merge_since(history, scan_.measured_time - max_scan_lag);
  const std::size_t index = to_index(unit);
  if (!recent_range || !scan_range || scan_.measured_time >= end_time ||
      index >= scan_.output_mw.size()) {
    return MeterHealth::unverified;
  }
  return compare_with_scan((*grid_)[unit], *scan_range, scan_.is_online(index),
                           scan_.output_mw[index]);
}

std::map<UnitId, MeterHealth> MeterMonitor::list_health(GridTime now,
                                                        bool hears_concentrators) const {
  std::map<UnitId, MeterHealth> health_by_unit;
  for (const auto& [unit, history] : histories_) {
    health_by_unit[unit] = hears_concentrators ? evaluate_health(now, unit) : MeterHealth::unknown;
  }
  return health_by_unit;
}

void add_meter_alarms(const Grid& grid, const std::map<UnitId, MeterHealth>& health_by_unit,
                      const CommittedAlarmTest& is_committed, std::vector<Alarm>& alarms) {
  Alarm silent{"meter_silent", AlarmSeverity::warning, "Meters with no valid reading"};
  Alarm disagrees{"meter_disagrees", AlarmSeverity::warning,
                  "Meters that disagree with unit telemetry"};
  const auto add_subject = [](Alarm& alarm, const std::string& name, std::string_view detail = {}) {
    constexpr std::size_t max_named_count = 8;
    alarm.nodes.insert(name);
    if (alarm.nodes.size() <= max_named_count) {
      alarm.message += fmt::format("{}{}{}", alarm.nodes.size() == 1 ? ": " : ", ", name, detail);
    } else if (alarm.nodes.size() == max_named_count + 1) {
      alarm.message += " and others";
    }
  };
  for (const auto& [unit, health] : health_by_unit) {
    const std::string& name = grid[unit].name;
    if (health == MeterHealth::silent ||
        (health == MeterHealth::unknown && is_committed(silent.id, name))) {
      add_subject(silent, name);
    } else if (health > MeterHealth::silent ||
               (health < MeterHealth::healthy && is_committed(disagrees.id, name))) {
      add_subject(disagrees, name, fmt::format(" ({})", to_string(health)));
    }
  }
  for (Alarm* alarm : {&silent, &disagrees}) {
    if (!alarm->nodes.empty()) {
      alarm->message += '.';
      alarms.push_back(std::move(*alarm));
    }
  }
}

}  // namespace zomara
