#include "coordinator/state/incidents.hpp"

#include <algorithm>
#include <cmath>

#include "common/protocol/table_limits.hpp"

namespace zomara {
namespace {

/// A coordinator dates an onset from filtered frequency, which can lag the first opening.
constexpr Duration onset_tolerance = 1s;

/// A trace that starts later than this before the onset may have started after the loss.
constexpr Duration min_lead_duration = 500ms;
/// A quarter of the fastest swing period, so a shorter gap hides no extreme.
constexpr Duration max_sample_gap = 250ms;
/// Ten standard deviations of a substation's noise.
constexpr double min_recovery_hz = 0.02;

/// Returns the load of `feeder` in `table`, or 0 unless that was valid at `time`.
double get_tabled_load_mw(const stored::TableRows& table, std::uint32_t feeder, GridTime time) {
  const Duration age = time - to_grid_time(table.header().planned_ns());
  const auto index = static_cast<int>(feeder);
  return age >= 0s && age <= table_max_age && index < table.rows_size()
             ? decode_row(table.rows(index)).load_mw
             : 0;
}

}  // namespace

std::vector<const stored::Incident*> list_stored_incidents(const CommittedState& state) {
  std::vector<const stored::Incident*> incidents;
  incidents.reserve(state.incidents.size() + 1);
  for (const stored::Incident& incident : state.incidents) {
    incidents.push_back(&incident);
  }
  if (state.open_incident.id() != 0) {
    incidents.push_back(&state.open_incident);
  }
  return incidents;
}

GridTime get_earliest_onset(const stored::Incident& incident) {
  const bool has_scan = !incident.losses().empty() && incident.losses(0).online_ns() != 0;
  return to_grid_time(has_scan ? std::min(incident.onset_ns(), incident.losses(0).online_ns())
                               : incident.onset_ns());
}

std::vector<const LogEntry*> list_incident_openings(const EventLog& log,
                                                    const stored::Incident& incident) {
  const GridTime begin = to_grid_time(incident.onset_ns()) - onset_tolerance;
  const GridTime end = to_grid_time(incident.end_ns());
  std::vector<const LogEntry*> openings;
  for (const LogEntry& entry : log.get_entries()) {
    const GridTime time = entry.get_opening_time();
    const wire::OpeningCause cause = entry.record.cause();
    if (begin <= time && time <= end && cause != wire::CAUSE_OPERATOR &&
        cause != wire::CAUSE_EXTERNAL) {
      openings.push_back(&entry);
    }
  }
  std::ranges::stable_sort(openings, {}, &LogEntry::get_opening_time);
  return openings;
}

std::optional<OpeningLoad> find_opening_load(const TableArchive& tables, const LogEntry& entry) {
  if (entry.record.has_load_mw()) {
    return OpeningLoad{entry.record.load_mw()};
  }
  const GridTime time = entry.get_opening_time();
  double load_mw = 0;
  // Pinned tables outlast the recent rows, so preferring them keeps the result constant.
  for (auto table = tables.pinned_tables.rbegin();
       load_mw == 0 && table != tables.pinned_tables.rend(); ++table) {
    load_mw = get_tabled_load_mw(table->rows(), entry.record.feeder(), time);
  }
  for (auto table = tables.rows.rbegin();
       load_mw == 0 && table != tables.rows.rend() &&
       to_grid_time(table->header().planned_ns()) >= time - table_max_age;
       ++table) {
    load_mw = get_tabled_load_mw(*table, entry.record.feeder(), time);
  }
  return load_mw != 0 ? std::optional(OpeningLoad{load_mw, true}) : std::nullopt;
}

TraceSummary summarize_trace(const stored::Incident& incident) {
  const wire::FrequencyTrace& trace = incident.trace();
  GridTime covered_until =
      std::min(get_earliest_onset(incident), to_grid_time(incident.onset_ns()) - min_lead_duration);
  bool has_reached_nadir = false;
  bool is_recovering = false;
  for (int index = 0; index < trace.min_hz_size(); ++index) {
    const GridTime time = to_grid_time(trace.first_sample_ns()) + index * sample_period;
    if (std::isfinite(trace.min_hz(index)) && time > covered_until &&
        time - covered_until <= max_sample_gap) {
      covered_until = time;
      has_reached_nadir = has_reached_nadir || trace.min_hz(index) <= incident.nadir_hz();
      is_recovering = trace.min_hz(index) >= incident.nadir_hz() + min_recovery_hz;
    }
  }
  const Duration missing_duration =
      to_grid_time(incident.end_ns()) - covered_until - max_sample_gap;
  if (missing_duration <= 0s) {
    return {true, incident.nadir_hz(), incident.peak_hz()};
  }
  // The samples still show the nadir if they extend past it and past every trigger.
  const auto is_covered = [&](const stored::UnitLoss& loss) {
    return to_grid_time(loss.reported_ns()) <= covered_until;
  };
  if (has_reached_nadir && is_recovering && missing_duration <= incident_tail_duration &&
      std::ranges::all_of(incident.losses(), is_covered)) {
    return {.nadir_hz = incident.nadir_hz()};
  }
  return {};
}

}  // namespace zomara
