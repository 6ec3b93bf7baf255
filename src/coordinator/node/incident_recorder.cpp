#include "coordinator/node/incident_recorder.hpp"

#include <algorithm>

#include "common/protocol/meter_reading.hpp"
#include "coordinator/node/incident_trace.hpp"
#include "coordinator/state/incidents.hpp"
#include "coordinator/tables/fleet_state.hpp"

namespace zomara {
namespace {

constexpr Duration lead_duration = 5s;
constexpr Duration max_duration = 60s;
/// The time for the last samples to arrive.
constexpr Duration trace_delay = 500ms;
/// After an outage, relays deliver their log records within this time of each other.
constexpr Duration log_delay = 2s;
constexpr std::size_t max_finished_count = 8;

/// Each write repeats the whole trace, so the interval grows to a tenth of the incident's age.
constexpr Duration min_write_interval = 500ms;
constexpr int writes_per_age = 10;

/// A unit that goes offline below this output was shut down.
constexpr double min_loss_mw = 1;
/// SCADA can report a tripped unit's output this many scans before its status.
constexpr std::size_t max_status_lag_count = 2;
/// A smaller fall of a unit's output between two scans is noise or regulation.
constexpr double min_fall_share = 0.1;

const stored::Incident& get_newest(const std::deque<stored::Incident>& incidents) {
  return incidents.empty() ? stored::Incident::default_instance() : incidents.back();
}

GridTime get_last_trigger(const stored::Incident& incident) {
  return to_grid_time(incident.end_ns()) - incident_tail_duration;
}

}  // namespace

/// Misdated incidents are omitted. They would hide every incident until their date.
std::int64_t IncidentRecorder::get_committed_end_ns() const {
  std::int64_t end_ns = 0;
  for (const stored::Incident& incident : state_.incidents) {
    end_ns = is_misdated_incident(incident) ? end_ns : std::max(end_ns, incident.end_ns());
  }
  return end_ns;
}

bool IncidentRecorder::is_misdated_incident(const stored::Incident& incident) const {
  return is_misdated(to_grid_time(incident.onset_ns()), now_);
}

void IncidentRecorder::advance_time(GridTime now) {
  now_ = now;
  add_openings(now);
  if (!state_.tables.rows.empty() && !std::exchange(has_read_table_, true)) {
    add_losses_before_start(now);
  }
  follow_measurements(now);
}

/// The newest table has the last unit states from before an outage of every coordinator.
void IncidentRecorder::add_losses_before_start(GridTime now) {
  UnitState table_units = read_unit_state(state_.tables.rows.back());
  if (previous_units_.output_mw.empty()) {
    previous_units_ = std::move(table_units);
  } else if (table_units.measured_time < first_units_.measured_time) {
    UnitState newest_units = std::exchange(previous_units_, std::move(table_units));
    std::deque<UnitState> scans = std::exchange(earlier_scans_, {});
    add_unit_losses(now, first_units_);
    previous_units_ = std::move(newest_units);
    earlier_scans_ = std::move(scans);
  }
}

void IncidentRecorder::follow_measurements(GridTime now) {
  now_ = now;
  if (const std::optional<GridTime> excursion = frequency_.get_last_excursion()) {
    add_trigger(now, *excursion);
  }
  if (units_.get_state().measured_time != previous_units_.measured_time) {
    if (first_units_.output_mw.empty()) {
      first_units_ = units_.get_state();
    }
    add_unit_losses(now, units_.get_state());
    earlier_scans_.push_front(std::exchange(previous_units_, units_.get_state()));
    earlier_scans_.resize(std::min(earlier_scans_.size(), max_status_lag_count + 1));
  }
  if (current_ && now > to_grid_time(current_->end_ns()) + trace_delay) {
    const bool has_telemetry = previous_units_.measured_time >= get_last_trigger(*current_);
    if (now - change_time_ > (has_telemetry ? log_delay : max_telemetry_age)) {
      finish_incident();
    }
  }
}

void IncidentRecorder::add_trigger(GridTime now, GridTime time) {
  const std::int64_t time_ns = to_nanoseconds(time);
  if (is_misdated(time, now) ||
      time_ns <= std::max(get_newest(finished_).end_ns(), get_committed_end_ns()) ||
      (current_ && time < to_grid_time(current_->end_ns()) - max_duration)) {
    return;
  }
  if (current_ && time_ns > current_->end_ns()) {
    finish_incident();
  }
  stored::Incident& incident = current_ ? *current_ : current_.emplace();
  if (incident.onset_ns() == 0 || time_ns < incident.onset_ns()) {
    incident.set_onset_ns(time_ns);
  }
  const GridTime end_time =
      std::min(time + incident_tail_duration, to_grid_time(incident.onset_ns()) + max_duration);
  if (end_time > to_grid_time(incident.end_ns())) {
    incident.set_end_ns(to_nanoseconds(end_time));
    change_time_ = now;
  }
}

void IncidentRecorder::add_islands(GridTime now, const IslandMap& map) {
  if (!current_ || now > to_grid_time(current_->end_ns()) || !map.is_divided() ||
      std::ssize(map.islands) < current_->islands_size()) {
    return;
  }
  // A black start divides the dead area, but is no part of the incident.
  for (const stored::IncidentIsland& island : current_->islands()) {
    const auto is_live = [&](std::uint32_t bus) { return !map.is_dead(BusId{bus}); };
    if (island.is_dead() && std::ranges::any_of(island.buses(), is_live)) {
      return;
    }
  }
  current_->clear_islands();
  for (const GridIsland& island : map.islands) {
    stored::IncidentIsland& entry = *current_->add_islands();
    entry.set_is_dead(island.is_dead);
    for (const BusId bus : island.buses) {
      entry.add_buses(to_index(bus));
    }
  }
}

void IncidentRecorder::add_openings(GridTime now) {
  const std::vector<LogEntry>& entries = state_.log.get_entries();
  std::vector<GridTime> times;
  for (std::size_t index = next_log_index_; index < entries.size(); ++index) {
    const wire::OpeningCause cause = entries[index].record.cause();
    if (cause == wire::CAUSE_ADAPTIVE || cause == wire::CAUSE_FALLBACK) {
      times.push_back(entries[index].estimate_opening_time());
    }
  }
  next_log_index_ = entries.size();
  std::ranges::sort(times);
  for (const GridTime time : times) {
    add_trigger(now, time);
  }
}

/// Returns the last scan before the trip of `unit`. That is the previous scan, unless a steady
/// output fell abruptly just before it, together with a disturbance of frequency.
const UnitState& IncidentRecorder::find_scan_before_trip(std::size_t unit) const {
  const UnitState* result = &previous_units_;
  for (std::size_t index = 0;
       index + 1 < earlier_scans_.size() && earlier_scans_[index + 1].is_online(unit); ++index) {
    const UnitState& scan = earlier_scans_[index];
    const UnitState& next = index == 0 ? previous_units_ : earlier_scans_[index - 1];
    const double fall_mw = scan.output_mw[unit] - next.output_mw[unit];
    const double earlier_fall_mw = earlier_scans_[index + 1].output_mw[unit] - scan.output_mw[unit];
    if (fall_mw > std::max(min_fall_share * scan.output_mw[unit], 2 * earlier_fall_mw) &&
        previous_units_.measured_time - scan.measured_time <= max_telemetry_age &&
        ((current_ && get_last_trigger(*current_) >= scan.measured_time) ||
         find_onset(frequency_.get_trace(scan.measured_time, next.measured_time)))) {
      result = &scan;
    }
  }
  return *result;
}

void IncidentRecorder::add_unit_losses(GridTime now, const UnitState& units) {
  if (units.measured_time - previous_units_.measured_time > trace_retention) {
    return;  // The unit may have been ramped down meanwhile.
  }
  for (std::size_t unit = 0; unit < previous_units_.output_mw.size(); ++unit) {
    if (!previous_units_.is_online(unit) || units.is_online(unit)) {
      continue;
    }
    const UnitState& scan = find_scan_before_trip(unit);
    if (scan.output_mw[unit] < min_loss_mw) {
      continue;
    }
    const GridTime online_time = scan.measured_time;
    // Telemetry dates a loss only to one scan, so any other trigger within the scan is preferred.
    if (!current_ || get_last_trigger(*current_) < online_time) {
      add_trigger(now, find_onset(frequency_.get_trace(online_time, units.measured_time))
                           .value_or(units.measured_time));
    }
    if (current_) {
      stored::UnitLoss& loss = *current_->add_losses();
      loss.set_unit(unit);
      loss.set_output_mw(static_cast<float>(scan.output_mw[unit]));
      loss.set_online_ns(to_nanoseconds(online_time));
      loss.set_reported_ns(to_nanoseconds(units.measured_time));
    }
  }
}

void IncidentRecorder::add_unit_action(GridTime now, const stored::UnitAction& action) {
  const auto [entry, is_first] = unit_actions_.try_emplace(action.unit(), action);
  const stored::UnitAction previous = std::exchange(entry->second, action);
  const GridTime time = to_grid_time(action.measured_ns());
  const bool is_new = action.is_trip() != previous.is_trip()
                          ? action.is_trip()
                          : previous.offset_mw() == 0 && action.offset_mw() != 0;
  if (is_new && (!current_ || get_last_trigger(*current_) < time - meter_summary_period)) {
    add_trigger(now,
                find_onset(frequency_.get_trace(time - meter_summary_period, now)).value_or(time));
  }
  // The hand-back starts at about the end of the incident.
  if (current_ && time + 2 * meter_summary_period < to_grid_time(current_->end_ns())) {
    merge_unit_action(action, *current_);
  }
}

void IncidentRecorder::finish_incident() {
  if (const auto incident = std::exchange(current_, std::nullopt)) {
    finished_.push_back(complete_record(*incident));
  }
  if (finished_.size() > max_finished_count) {
    finished_.pop_front();
  }
  next_write_time_ = {};
}

void IncidentRecorder::add_retained_samples(stored::Incident& incident) const {
  add_samples(frequency_.get_trace(get_earliest_onset(incident) - lead_duration,
                                   to_grid_time(incident.end_ns())),
              incident);
}

/// Adds the trace, and the onset and the table version that follow from it.
stored::Incident IncidentRecorder::complete_record(stored::Incident incident) const {
  add_retained_samples(incident);
  const GridTime trigger_time = to_grid_time(incident.onset_ns());
  const GridTime begin =
      std::max(trigger_time - lead_duration, to_grid_time(get_newest(finished_).end_ns()));
  const GridTime onset =
      find_onset(frequency_.get_trace(begin, trigger_time)).value_or(trigger_time);
  incident.set_onset_ns(to_nanoseconds(onset));
  incident.set_table_version(to_index(state_.tables.find_version(onset)));
  return incident;
}

/// True if the store has neither ended nor passed over `incident`.
bool IncidentRecorder::is_uncommitted(const stored::Incident& incident) const {
  return get_last_trigger(incident) > to_grid_time(get_committed_end_ns()) &&
         (incident.end_ns() >= state_.open_incident.onset_ns() ||
          is_misdated_incident(state_.open_incident));
}

std::vector<const stored::Incident*> IncidentRecorder::list_unfinished_incidents() const {
  std::vector<const stored::Incident*> incidents;
  if (current_) {
    incidents.push_back(&*current_);
  }
  for (auto incident = finished_.rbegin(); incident != finished_.rend(); ++incident) {
    if (is_uncommitted(*incident)) {
      incidents.push_back(&*incident);
    }
  }
  return incidents;
}

/// Returns this node's oldest uncommitted incident.
std::optional<stored::Incident> IncidentRecorder::find_uncommitted() const {
  if (const auto match = std::ranges::find_if(
          finished_, [this](const auto& incident) { return is_uncommitted(incident); });
      match != finished_.end()) {
    return *match;
  }
  if (current_ && is_uncommitted(*current_)) {
    return complete_record(*current_);
  }
  return std::nullopt;
}

void IncidentRecorder::prepare_write(GridTime now, WriteBatch& batch) {
  if (now < next_write_time_) {
    return;
  }
  now_ = now;
  if (is_misdated_incident(state_.open_incident)) {
    batch.push_back({Stream::incident, state_.open_incident.SerializeAsString()});
    batch.push_back({Stream::open_incident, ""});
    return;
  }
  std::optional<stored::Incident> incident = find_uncommitted();
  if (const stored::Incident& open = state_.open_incident; open.id() != 0) {
    if (incident && incident->onset_ns() <= open.end_ns()) {
      merge_incident(open, *incident);
    } else {
      incident = open;
    }
    add_retained_samples(*incident);
  }
  if (!incident) {
    return;
  }
  incident->set_id(get_newest(state_.incidents).id() + 1);
  incident->set_onset_ns(std::max(incident->onset_ns(), get_committed_end_ns() + 1));
  const bool is_current = current_ && current_->onset_ns() <= incident->end_ns();
  if (is_current || now <= to_grid_time(incident->end_ns()) + trace_delay) {
    const Duration age = std::min(now - to_grid_time(incident->onset_ns()), max_duration);
    next_write_time_ = now + std::max(min_write_interval, age / writes_per_age);
    batch.push_back({Stream::open_incident, incident->SerializeAsString()});
  } else {
    batch.push_back({Stream::incident, incident->SerializeAsString()});
    batch.push_back({Stream::open_incident, ""});
  }
}

}  // namespace zomara
