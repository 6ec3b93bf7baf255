#include "coordinator/api/incident_description.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <set>

#include <fmt/chrono.h>

#include "common/protocol/log_limits.hpp"
#include "coordinator/api/json.hpp"
#include "coordinator/state/incidents.hpp"
#include "coordinator/switching/annotations.hpp"
#include "coordinator/switching/interlocks.hpp"

namespace zomara::api {
namespace {

/// Indexed by `wire::TripRule`, in which 3 is reserved.
constexpr std::array<const char*, wire::TripRule_ARRAYSIZE> rule_names = {
    "unknown", "own_bound", "fleet_bound", "unknown", "top_up", "fixed_stage"};
static_assert(rule_names.back() != nullptr);

std::optional<double> select_value(bool has_value, double value) {
  return has_value ? std::optional(value) : std::nullopt;
}

std::string format_utc(GridTime time) {
  return fmt::format("{:%Y-%m-%d %H:%M:%S} UTC", fmt::gmtime(time.time_since_epoch() / 1s));
}

ReportedOpening describe_opening(const ApiRequest& request, const LogEntry& entry, GridTime onset) {
  const wire::LogRecord& record = entry.record;
  const auto load = find_opening_load(request.coordinator.get_state().tables, entry);
  return {.feeder = FeederId{record.feeder()},
          .time_s = to_seconds(entry.get_opening_time() - onset),
          .cause = std::string(get_cause_name(record.cause())),
          .command_time_s = select_value(record.has_command_ns(),
                                         to_seconds(to_grid_time(record.command_ns()) - onset)),
          .load_mw = load ? std::optional(load->mw) : std::nullopt,
          .estimate_mw = select_value(record.has_estimate_mw(), record.estimate_mw()),
          .table_version = record.table_version(),
          .reason = describe_reason(request.grid, record),
          .is_load_estimated = load && load->is_estimated,
          .is_timed = record.has_opened_ns()};
}

/// Returns `onset` if the table is later, or is not retained.
GridTime find_table_time(const TableArchive& tables, TableVersion version, GridTime onset) {
  const stored::TableRows* rows = tables.find_recent_rows(version);
  if (const stored::PinnedTable* table = tables.find_pinned_table(version)) {
    rows = &table->rows();
  }
  return rows == nullptr ? onset : std::min(onset, to_grid_time(rows->header().planned_ns()));
}

/// Adds the table of each adaptive opening of `incident`. A feeder does not count as armed if it
/// had opened for another reason since that table, which can be old on a cut-off relay.
void add_rankings(const CommittedState& state, const stored::Incident& stored,
                  IncidentReport& incident) {
  const GridTime onset = to_grid_time(stored.onset_ns());
  const std::vector<const LogEntry*> recent_openings = list_recent_openings(state.log, stored);
  std::set<FeederId> shed_feeders;
  for (const ReportedOpening& opening : incident.openings) {
    shed_feeders.insert(opening.feeder);
  }
  std::set<std::uint64_t> versions;
  for (const ReportedOpening& opening : incident.openings) {
    if (opening.cause != "adaptive" || !versions.insert(opening.table_version).second) {
      continue;
    }
    const bool is_first = versions.size() == 1;
    std::vector<ReportedRank>& ranking =
        is_first ? incident.ranking : incident.later_rankings[opening.table_version];
    const TableVersion version{opening.table_version};
    const GridTime begin = find_table_time(state.tables, version, onset) - max_opening_lead;
    const GridTime end = onset + from_seconds(opening.time_s) + max_travel_time;
    std::set<FeederId> open_feeders;
    for (const LogEntry* entry : recent_openings) {
      const FeederId feeder{entry->record.feeder()};
      if (const GridTime time = entry->estimate_opening_time();
          begin <= time && time <= end && !shed_feeders.contains(feeder)) {
        open_feeders.insert(feeder);
      }
    }
    for (const RankedFeeder& row : state.tables.find_ranking(version).value_or(Ranking())) {
      ranking.push_back({row.feeder,
                         row.state != wire::FEEDER_DISARMED && !open_feeders.contains(row.feeder),
                         row.load_mw});
      if (row.state == wire::FEEDER_SILENT) {
        incident.known_faults.try_emplace(
            row.feeder, is_first ? "silent before the onset" : "silent in a later table");
      }
    }
  }
}

/// `incident` has its openings.
void add_islands(const Grid& grid, const stored::Incident& stored, IncidentReport& incident) {
  std::vector<std::size_t> bus_islands(grid.buses.size());
  for (const stored::IncidentIsland& island : stored.islands()) {
    for (const std::uint32_t bus : island.buses()) {
      bus_islands.at(bus) = incident.islands.size();
    }
    incident.islands.push_back({grid.buses.at(island.buses().at(0)).name,
                                static_cast<std::size_t>(island.buses_size()), island.is_dead()});
  }
  for (const Feeder& feeder : grid.feeders) {
    incident.feeder_islands.push_back(bus_islands[to_index(feeder.bus)]);
  }
  for (const stored::UnitLoss& loss : stored.losses()) {
    incident.islands[bus_islands[to_index(grid.units.at(loss.unit()).bus)]].loss_mw +=
        loss.output_mw();
  }
  for (const ReportedOpening& opening : incident.openings) {
    incident.islands[incident.feeder_islands[to_index(opening.feeder)]].shed.add_opening(opening);
  }
}

}  // namespace

std::optional<ReportedReason> describe_reason(const Grid& grid, const wire::LogRecord& record) {
  if (!record.has_reason()) {
    return std::nullopt;
  }
  const wire::TripReason& reason = record.reason();
  return ReportedReason{rule_names.at(reason.rule()),
                        reason.has_unit() ? grid.units.at(reason.unit()).name : "",
                        reason.bound_mw(),
                        reason.rank(),
                        reason.preceding_mw(),
                        reason.unavailable_mw()};
}

std::optional<GridTime> find_undated_onset(const stored::Incident& stored,
                                           const IncidentReport& incident) {
  const auto opening = std::ranges::find_if(incident.openings, [](const ReportedOpening& entry) {
    return entry.is_timed || entry.command_time_s;
  });
  return find_onset_lower_bound(
      stored, opening == incident.openings.end()
                  ? GridTime::max()
                  : to_grid_time(stored.onset_ns()) +
                        from_seconds(opening->command_time_s.value_or(opening->time_s)));
}

IncidentReport summarize_incident(const ApiRequest& request, const stored::Incident& stored) {
  const GridTime onset = to_grid_time(stored.onset_ns());
  IncidentReport incident{"Onset at " + format_utc(onset), summarize_trace(stored).nadir_hz};
  for (const stored::UnitLoss& loss : stored.losses()) {
    // Telemetry dates a loss only to one scan.
    const Duration delay(loss.reported_ns() - stored.losses(0).reported_ns());
    incident.losses.push_back(
        {to_seconds(delay), request.grid.units.at(loss.unit()).name, loss.output_mw()});
  }
  for (const stored::UnitAction& action : stored.unit_actions()) {
    const UnitControl offset = action.offset_mw() > 0 ? UnitControl::relief : UnitControl::runback;
    incident.unit_actions.push_back({request.grid.units.at(action.unit()).name,
                                     action.is_trip() ? UnitControl::trip : offset,
                                     action.offset_mw(), action.delivered_mw()});
  }
  for (const LogEntry* entry :
       list_incident_openings(request.coordinator.get_state().log, stored)) {
    incident.openings.push_back(describe_opening(request, *entry, onset));
  }
  if (!stored.islands().empty()) {
    add_islands(request.grid, stored, incident);
  }
  if (const auto earliest_onset = find_undated_onset(stored, incident)) {
    incident.title =
        fmt::format("Onset between {} and {}", format_utc(*earliest_onset), format_utc(onset));
  }
  return incident;
}

IncidentReport describe_incident(const ApiRequest& request, const stored::Incident& stored) {
  IncidentReport incident = summarize_incident(request, stored);
  const wire::FrequencyTrace& trace = stored.trace();
  const Duration start(trace.first_sample_ns() - stored.onset_ns());
  for (int index = 0; index < trace.mean_hz_size(); ++index) {
    incident.trace.push_back({to_seconds(start + index * sample_period), trace.mean_hz(index),
                              trace.min_hz(index), trace.max_hz(index)});
  }
  incident.unconfirmed_feeders = list_unconfirmed_feeders(request.coordinator.get_state(), stored,
                                                          list_log_confirmation_times(request));
  if (std::isfinite(stored.nadir_hz())) {
    incident.lowest_sample_hz = stored.nadir_hz();
  }
  add_rankings(request.coordinator.get_state(), stored, incident);
  return incident;
}

std::vector<GridTime> list_log_confirmation_times(const ApiRequest& request) {
  const SwitchingContext& context = request.get_summary().context;
  const wire::SwitchingState& state = request.coordinator.get_switching_state();
  std::vector<GridTime> times(context.feeders.size(), GridTime::max());
  // An incident lasts beyond the last reading that the interlock requires.
  const std::vector<GridTime> substation_times = list_confirmation_times(request.grid, state);
  for (std::size_t index = 0; index < times.size(); ++index) {
    if (!context.feeders[index].is_known) {
      times[index] = std::max(context.feeders[index].read_time,
                              substation_times[to_index(request.grid.feeders[index].substation)]);
    }
  }
  for (const std::vector<FeederId>& feeders :
       {check_log_complete(context, state).feeders, list_unconfirmed_openings(context, state)}) {
    for (const FeederId id : feeders) {
      times[to_index(id)] =
          std::max(context[id].is_logged ? context[id].read_time : context[id].opening_time,
                   to_grid_time(state.log_confirmed_ns()));
    }
  }
  return times;
}

std::vector<FeederId> list_unconfirmed_feeders(const CommittedState& state,
                                               const stored::Incident& incident,
                                               std::vector<GridTime> confirmation_times) {
  for (const LogEntry* entry : list_possible_openings(state, incident)) {
    confirmation_times.at(entry->record.feeder()) = {};
  }
  const GridTime end = to_grid_time(incident.end_ns());
  std::vector<FeederId> feeders;
  for (std::size_t index = 0; index < confirmation_times.size(); ++index) {
    if (confirmation_times[index] < end ||
        to_grid_time(incident.onset_ns()) <= state.log.get_incomplete_until()) {
      feeders.push_back(to_id<FeederId>(index));
    }
  }
  return feeders;
}

}  // namespace zomara::api
