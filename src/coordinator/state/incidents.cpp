#include "coordinator/state/incidents.hpp"

#include <algorithm>
#include <cmath>
#include <set>
#include <utility>

#include "common/protocol/log_limits.hpp"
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

/// Returns the openings that may be automatic and satisfy `is_selected`, including trimmed ones.
template <typename Predicate>
std::vector<const LogEntry*> select_openings(const EventLog& log, Predicate is_selected) {
  std::vector<const LogEntry*> openings;
  for (const auto* entries : {&log.get_incident_entries(), &log.get_entries()}) {
    for (const LogEntry& entry : *entries) {
      const wire::OpeningCause cause = entry.record.cause();
      if (cause != wire::CAUSE_OPERATOR && cause != wire::CAUSE_EXTERNAL && is_selected(entry)) {
        openings.push_back(&entry);
      }
    }
  }
  return openings;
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

std::optional<GridTime> find_onset_lower_bound(const stored::Incident& incident,
                                               GridTime first_opening_time) {
  const GridTime onset = to_grid_time(incident.onset_ns());
  const GridTime earliest_onset = get_earliest_onset(incident);
  if (earliest_onset == onset || first_opening_time <= onset + onset_tolerance) {
    return std::nullopt;
  }
  const wire::FrequencyTrace& trace = incident.trace();
  GridTime covered_until = earliest_onset;
  for (int index = 0; index < trace.min_hz_size(); ++index) {
    const GridTime time = to_grid_time(trace.first_sample_ns()) + index * sample_period;
    if (std::isfinite(trace.min_hz(index)) && time - covered_until <= max_sample_gap) {
      covered_until = std::max(covered_until, time);
    }
  }
  return covered_until < onset || incident.onset_ns() == incident.losses(0).reported_ns()
             ? std::optional(earliest_onset)
             : std::nullopt;
}

std::vector<const LogEntry*> list_incident_openings(const EventLog& log,
                                                    const stored::Incident& incident) {
  const GridTime begin = to_grid_time(incident.onset_ns()) - onset_tolerance;
  const GridTime end = to_grid_time(incident.end_ns());
  std::vector<const LogEntry*> openings = select_openings(log, [&](const LogEntry& entry) {
    const GridTime time = entry.estimate_opening_time();
    return begin <= time && time <= end;
  });
  std::ranges::stable_sort(openings, {}, &LogEntry::get_opening_time);
  return openings;
}

std::vector<const LogEntry*> list_possible_openings(const CommittedState& state,
                                                    const stored::Incident& incident) {
  const GridTime end = to_grid_time(incident.end_ns());
  // A lookup for each entry of a full log, and each incident, would outlast the leader's lease.
  std::vector<const LogEntry*> last_entries(state.feeder_count);
  return select_openings(state.log, [&](const LogEntry& entry) {
    const wire::LogRecord& record = entry.record;
    if (record.has_opened_ns() || record.has_command_ns() || entry.committed_time <= end) {
      return false;
    }
    const LogEntry* previous = std::exchange(last_entries.at(record.feeder()), &entry);
    if (previous == nullptr || previous->record.operation_count() + 1 != record.operation_count()) {
      previous = state.log.find_entry(FeederId{record.feeder()}, record.operation_count() - 1);
    }
    // Pinned tables outlast the recent rows, so using only them keeps the result constant.
    const auto shows_closed_breaker = [&](const stored::PinnedTable& table) {
      const GridTime time = to_grid_time(table.rows().header().measured_ns());
      const auto index = static_cast<int>(record.feeder());
      return end < time && time < entry.committed_time && index < table.rows().rows_size() &&
             decode_row(table.rows().rows(index)).state == wire::FEEDER_ARMED;
    };
    return (previous == nullptr ||
            previous->estimate_opening_time() < to_grid_time(incident.onset_ns())) &&
           std::ranges::none_of(state.tables.pinned_tables, shows_closed_breaker);
  });
}

std::vector<const LogEntry*> list_recent_openings(const EventLog& log,
                                                  const stored::Incident& incident) {
  const GridTime begin = to_grid_time(incident.onset_ns()) - table_max_age - max_opening_lead;
  const GridTime end = to_grid_time(incident.end_ns()) + max_travel_time;
  std::vector<const LogEntry*> openings;
  for (const auto* entries : {&log.get_incident_entries(), &log.get_entries()}) {
    for (const LogEntry& entry : *entries) {
      const GridTime time = entry.estimate_opening_time();
      if (begin <= time && time <= end) {
        openings.push_back(&entry);
      }
    }
  }
  return openings;
}

void retain_incident_openings(const CommittedState& state, std::size_t max_entry_count,
                              stored::LogCheckpoint& checkpoint) {
  std::int64_t incomplete_until_ns = to_nanoseconds(state.log.get_incomplete_until());
  std::set<OpeningKey> keys;
  const std::vector<const stored::Incident*> incidents = list_stored_incidents(state);
  for (auto incident = incidents.rbegin(); incident != incidents.rend(); ++incident) {
    // The recent openings include the incident's own, and excuse feeders that were open already.
    std::vector<const LogEntry*> entries = list_recent_openings(state.log, **incident);
    std::ranges::copy(list_possible_openings(state, **incident), std::back_inserter(entries));
    std::set<OpeningKey> incident_keys;
    std::erase_if(entries, [&](const LogEntry* entry) {
      const OpeningKey key = get_opening_key(entry->record);
      return key.second > checkpoint.trimmed_counts(static_cast<int>(key.first)) ||
             keys.contains(key) || !incident_keys.insert(key).second;
    });
    if (keys.size() + entries.size() > max_entry_count) {
      incomplete_until_ns = std::max(incomplete_until_ns, (*incident)->end_ns());
      break;
    }
    for (const LogEntry* entry : entries) {
      keys.insert(get_opening_key(entry->record));
      *checkpoint.add_incident_entries() = entry->encode_entry();
    }
  }
  checkpoint.set_incomplete_until_ns(incomplete_until_ns);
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
  const auto is_later = [&](const stored::TableRows& table) {
    return to_grid_time(table.header().planned_ns()) > time;
  };
  for (auto table = std::partition_point(tables.rows.rbegin(), tables.rows.rend(), is_later);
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
