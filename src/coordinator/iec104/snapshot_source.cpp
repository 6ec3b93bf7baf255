#include "coordinator/iec104/snapshot_source.hpp"

#include <algorithm>

#include "coordinator/tables/line_status.hpp"

namespace zomara::iec104 {
namespace {

/// A committed event can precede this coordinator's own reading or evaluation. For this long after
/// its time, it overrides them, so that a master never sees the earlier state again.
constexpr Duration event_override_duration = 1s;

/// Sets the values of one snapshot. A point that is not set stays invalid.
class ValueWriter {
 public:
  ValueWriter(const Coordinator& coordinator, const api::SystemSummary& summary,
              const PointList& points, Snapshot& snapshot)
      : coordinator_(coordinator),
        summary_(summary),
        points_(points),
        snapshot_(snapshot),
        status_(coordinator.get_status(snapshot.now)),
        alarms_(coordinator.get_latched_alarms()) {}

  void write_values() {
    snapshot_.values.resize(points_.get_monitored_count());
    snapshot_.is_available = status_.is_synchronized || summary_.view_time;
    write_status();
    write_alarms();
    write_feeders();
    if (!summary_.ranking.empty() && status_.is_loaded) {
      write_table();
    }
  }

 private:
  template <typename Number>
  void set_value(Signal signal, Number number, bool is_topical = true, std::size_t subject = 0) {
    const auto value = static_cast<float>(number);
    if (std::isfinite(value)) {
      snapshot_.values[points_.get_index(signal, subject)] = {
          value, is_topical ? Quality::good : Quality::not_topical};
    }
  }

  void write_status() {
    const bool has_view = summary_.view_time &&
                          coordinator_.get_fleet().has_concentrator_majority(snapshot_.now.grid);
    set_value(Signal::is_synchronized, status_.is_synchronized);
    set_value(Signal::has_view, has_view);
    set_value(Signal::is_leader, status_.is_leader);
    set_value(Signal::is_log_complete, summary_.is_log_complete);
    const wire::SwitchingState& switching = coordinator_.get_switching_state();
    set_value(Signal::is_restoring, switching.restore().status() == wire::PROGRAM_RUNNING,
              status_.is_synchronized);
    set_value(Signal::is_shedding, switching.manual_shed().status() == wire::PROGRAM_RUNNING,
              status_.is_synchronized);
    set_value(Signal::frequency, summary_.frequency_hz.value_or(NAN));
    if (!summary_.view_time) {
      return;
    }
    const api::FleetTotals& fleet = summary_.fleet;
    set_value(Signal::connected_mw, fleet.connected_mw, has_view);
    set_value(Signal::shed_mw, fleet.shed_mw, has_view);
    set_value(Signal::shed_customer_count, fleet.shed_customer_count, has_view);
    set_value(Signal::open_count, fleet.open_count, has_view);
    set_value(Signal::unknown_count, fleet.unknown_count, has_view);
    set_value(Signal::armed_relay_count, fleet.armed_count - fleet.shadowed_count, has_view);
  }

  void write_alarms() {
    // Until the store is loaded, an alarm that only the store holds would show as inactive.
    std::fill(snapshot_.values.begin() + points_.get_index(Signal::alarm),
              snapshot_.values.begin() + points_.get_index(Signal::unit_is_covered),
              Value{0, status_.is_loaded ? Quality::good : Quality::invalid});
    std::size_t active_count = 0;
    std::size_t critical_count = 0;
    for (const Alarm& alarm : alarms_) {
      if (!alarm.is_active()) {
        continue;
      }
      ++active_count;
      critical_count += alarm.severity == AlarmSeverity::critical ? 1 : 0;
      if (const std::optional<std::size_t> index = points_.find_alarm(alarm.id)) {
        snapshot_.values[*index] = {1, Quality::good};
      }
    }
    set_value(Signal::alarm_count, active_count, status_.is_loaded);
    set_value(Signal::critical_alarm_count, critical_count, status_.is_loaded);
    set_value(Signal::unacknowledged_alarm_count,
              std::ranges::count(alarms_, false, &Alarm::is_acknowledged), status_.is_loaded);
  }

  void write_feeders() {
    const GridTime now = summary_.context.now;
    const bool is_deenergized = coordinator_.get_frequency_monitor().is_deenergized(now);
    for (std::size_t index = 0; index < summary_.positions.size(); ++index) {
      const FeederStatus& feeder = coordinator_.get_fleet().get_feeders()[index];
      const LastKnownPosition& position = summary_.positions[index];
      if (points_.get_grid().feeders[index].is_retired) {
        continue;
      }
      if (position.time != GridTime() || position.is_open) {
        set_value(Signal::feeder_position, position.is_open ? double_off : double_on,
                  feeder.is_known(now), index);
      }
      if (feeder.report_time != GridTime()) {
        set_value(Signal::feeder_load_mw, position.is_open || is_deenergized ? 0 : feeder.load_mw,
                  position.is_open ? feeder.is_known(now) : feeder.is_measured(now), index);
      }
    }
  }

  void write_table() {
    const bool is_topical =
        status_.is_synchronized && std::ranges::none_of(alarms_, [](const Alarm& alarm) {
          return alarm.id == "table_stale" && alarm.is_active();
        });
    set_value(Signal::armed_mw, sum_armed_mw(summary_.ranking), is_topical);
    for (const RankedFeeder& row : summary_.ranking) {
      set_value(Signal::feeder_is_armed, row.state == wire::FEEDER_ARMED, is_topical,
                to_index(row.feeder));
    }
    set_value(Signal::uncovered_unit_count,
              std::ranges::count_if(summary_.coverage, &Coverage::is_uncovered), is_topical);
    for (const UnitCoverage& unit : summary_.coverage) {
      set_value(Signal::unit_is_covered, unit.is_covered(),
                is_topical && unit.state != CoverageState::unknown, to_index(unit.unit));
      set_value(Signal::unit_shed_mw, unit.cut.shed_mw, is_topical, to_index(unit.unit));
      set_value(Signal::unit_nadir, unit.nadir_hz.value_or(NAN), is_topical, to_index(unit.unit));
    }
  }

  const Coordinator& coordinator_;
  const api::SystemSummary& summary_;
  const PointList& points_;
  Snapshot& snapshot_;
  CoordinatorStatus status_;
  std::vector<Alarm> alarms_;
};

}  // namespace

Snapshot SnapshotSource::take_snapshot(Now now, const api::SystemSummary& summary) {
  Snapshot snapshot{.now = now};
  ValueWriter(coordinator_, summary, points_, snapshot).write_values();
  add_events(snapshot);
  if (coordinator_.get_status(now).is_loaded) {
    // A scan repeats these lines, so one that only a device shows open would stay open for ever.
    const stored::Settings& settings = coordinator_.get_state().settings;
    LineSet& lines = snapshot.committed_open_lines.emplace();
    std::ranges::set_difference(find_lines(points_.get_grid(), settings.open_lines()),
                                find_lines(points_.get_grid(), settings.device_open_lines()),
                                std::inserter(lines, lines.end()));
  }
  const std::optional<LineIndexes> received_lines = coordinator_.find_received_open_lines(now.grid);
  snapshot.open_lines = received_lines ? LineSet(received_lines->begin(), received_lines->end())
                                       : snapshot.committed_open_lines;
  return snapshot;
}

void SnapshotSource::add_events(Snapshot& snapshot) {
  const std::optional<GridTime> write_time = coordinator_.find_write_time();
  GridTime replay_time = write_time.value_or(GridTime());
  for (const Iec104Master& master : config_.masters) {
    if (const std::optional<GridTime> cursor = coordinator_.find_event_cursor(master.name)) {
      snapshot.cursors[master.name] = *cursor;
      replay_time = std::min(replay_time, *cursor);
    }
  }
  if (write_time) {
    snapshot.events = event_source_.take_events(coordinator_.get_state(), *write_time, replay_time);
  }
  snapshot.write_time = event_source_.get_write_time();

  for (const Event& event : snapshot.events) {
    Event& recent = recent_events_[event.point_index];
    if (event.time_tag.is_valid && event.time_tag.time >= recent.time_tag.time) {
      recent = event;
    }
  }
  std::erase_if(recent_events_, [&](const auto& entry) {
    return snapshot.now.grid - entry.second.time_tag.time > event_override_duration;
  });
  for (const auto& [index, event] : recent_events_) {
    snapshot.values[index].number = event.state;
  }
}

void SnapshotSource::commit_cursors(const EventCursors& cursors, CoordinatorOutput& output) {
  for (const auto& [master, time] : cursors) {
    if (time > coordinator_.find_event_cursor(master).value_or(GridTime())) {
      coordinator_.advance_event_cursor(master, time, output);
    }
  }
}

}  // namespace zomara::iec104
