#include <algorithm>
#include <cmath>

#include <fmt/core.h>

#include "coordinator/api/change_control.hpp"
#include "coordinator/api/handlers.hpp"
#include "coordinator/api/incident_description.hpp"
#include "coordinator/api/json.hpp"
#include "coordinator/api/system_summary.hpp"
#include "coordinator/state/incidents.hpp"
#include "coordinator/state/outage.hpp"
#include "coordinator/switching/annotations.hpp"

namespace zomara::api {
namespace {

Json encode_log_entry(const Grid& grid, const CommittedState& state, const LogEntry& entry) {
  const wire::LogRecord& record = entry.record;
  const Feeder& feeder = grid.feeders.at(record.feeder());
  return {{"feeder", feeder.name},
          {"substation", grid[feeder.substation].name},
          {"operation_count", record.operation_count()},
          {"onset_s", encode_time(record.onset_ns())},
          {"command_s", encode_time(record.command_ns())},
          {"opened_s", encode_time(record.opened_ns())},
          {"committed_s", encode_time(entry.committed_time)},
          {"cause", get_cause_name(record.cause())},
          {"table_version", encode_if(record.has_table_version(), record.table_version())},
          {"estimate_mw", encode_if(record.has_estimate_mw(), round_value(record.estimate_mw()))},
          {"load_mw", encode_if(record.has_load_mw(), round_value(record.load_mw()))},
          {"estimated_load_mw", encode_optional(estimate_lost_load_mw(state, entry))},
          {"reason", encode_reason(grid, record)},
          {"reporter", grid.feeders.at(record.reporter()).name},
          {"lost_fields", list_lost_fields(record)}};
}

Json encode_incident(const ApiRequest& request, const stored::Incident& incident,
                     const std::vector<GridTime>& confirmation_times) {
  const Grid& grid = request.grid;
  const IncidentReport report = summarize_incident(request, incident);
  const ShedTotal shed = report.sum_shed_load();
  const TraceSummary trace = summarize_trace(incident);
  long customer_count = 0;
  for (const ReportedOpening& opening : report.openings) {
    customer_count += grid[opening.feeder].customer_count;
  }
  const auto encode_loss = [&](const stored::UnitLoss& loss) -> Json {
    return {{"unit", grid.units.at(loss.unit()).name},
            {"output_mw", round_value(loss.output_mw())}};
  };
  const auto encode_action = [](const ReportedUnitAction& entry) -> Json {
    return {{"unit", entry.unit},
            {"action", unit_control_names.at(to_index(entry.action))},
            {"commanded_mw", round_value(entry.commanded_mw)},
            {"delivered_mw", round_value(entry.delivered_mw)}};
  };
  return {
      {"id", incident.id()},
      {"onset_s", encode_time(incident.onset_ns())},
      {"earliest_onset_s", encode_time(find_undated_onset(incident, report).value_or(GridTime()))},
      {"end_s", encode_time(incident.end_ns())},
      {"table_version", incident.table_version()},
      {"nadir_hz", round_value(trace.nadir_hz.value_or(NAN))},
      {"peak_hz", round_value(trace.peak_hz.value_or(NAN))},
      {"is_ongoing", &incident == &request.coordinator.get_state().open_incident},
      {"is_trace_complete", trace.is_complete},
      {"is_log_complete",
       list_unconfirmed_feeders(request.coordinator.get_state(), incident, confirmation_times)
           .empty()},
      {"losses", encode_array(incident.losses(), encode_loss)},
      {"opening_count", report.openings.size()},
      {"shed_mw", round_value(shed.mw)},
      {"battery_mw", round_value(report.sum_battery_mw())},
      {"unit_actions", encode_array(report.unit_actions, encode_action)},
      {"islands", encode_array(report.islands,
                               [](const ReportedIsland& island) -> Json {
                                 return {{"island", island.name},
                                         {"substation_count", island.bus_count},
                                         {"is_dead", island.is_dead},
                                         {"loss_mw", round_value(island.loss_mw)},
                                         {"shed_mw", round_value(island.shed.mw)}};
                               })},
      {"estimated_count", shed.estimated_count},
      {"unknown_count", shed.unknown_count},
      {"customer_count", customer_count}};
}

}  // namespace

std::optional<double> estimate_lost_load_mw(const CommittedState& state, const LogEntry& entry) {
  const bool is_dated_trip =
      entry.record.has_command_ns() ||
      (entry.record.has_opened_ns() && entry.record.cause() == wire::CAUSE_ADAPTIVE);
  if (entry.record.has_load_mw() || !is_dated_trip) {
    return std::nullopt;
  }
  const std::optional<OpeningLoad> load = find_opening_load(state.tables, entry);
  return load ? std::optional(round_value(load->mw)) : std::nullopt;
}

Json encode_reason(const Grid& grid, const wire::LogRecord& record) {
  const std::optional<ReportedReason> reason = describe_reason(grid, record);
  if (!reason) {
    return {};
  }
  const bool has_position = reason->rank != 0;
  return {{"rule", reason->rule},
          {"unit", encode_if(!reason->unit.empty(), reason->unit)},
          {"bound_mw", encode_if(has_position, round_value(reason->bound_mw))},
          {"rank", encode_if(has_position, reason->rank)},
          {"preceding_mw", encode_if(has_position, round_value(reason->preceding_mw))},
          {"unavailable_mw", encode_if(has_position, round_value(reason->unavailable_mw))}};
}

std::vector<std::string_view> list_lost_fields(const wire::LogRecord& record) {
  const bool is_cause_lost = record.cause() == wire::CAUSE_UNKNOWN;
  // Only an adaptive opening has a table version and an estimate to lose.
  const bool may_be_adaptive = is_cause_lost || record.cause() == wire::CAUSE_ADAPTIVE;
  std::vector<std::string_view> names;
  for (const auto& [name, is_lost] :
       {std::pair<const char*, bool>{"opened_s", !record.has_opened_ns()},
        {"cause", is_cause_lost},
        {"table_version", may_be_adaptive && !record.has_table_version()},
        {"estimate_mw", may_be_adaptive && !record.has_estimate_mw()},
        {"load_mw", !record.has_load_mw()}}) {
    if (is_lost) {
      names.emplace_back(name);
    }
  }
  return names;
}

HttpResponse list_log_entries(const ApiRequest& request) {
  const std::vector<LogEntry>& entries = request.get_synchronized_state().log.get_entries();
  Json page = encode_page(request, entries.size(), [&](std::size_t index) {
    return encode_log_entry(request.grid, request.coordinator.get_state(), entries[index]);
  });
  page["is_complete"] = request.get_summary().is_log_complete;
  page["unconfirmed_feeders"] = encode_feeders(
      request.grid, list_unconfirmed_openings(request.get_summary().context,
                                              request.coordinator.get_switching_state()));
  page["oldest_reading_s"] = encode_time(
      std::ranges::min(request.get_summary().context.feeders, {}, &SwitchingFeeder::read_time)
          .read_time);
  return make_json_response(page);
}

HttpResponse list_closings(const ApiRequest& request) {
  const CommittedState& state = request.get_synchronized_state();
  const std::vector<LogEntry>& entries = state.closings.get_entries();
  const Grid& grid = request.grid;
  return make_json_response(encode_page(request, entries.size(), [&](std::size_t index) -> Json {
    const wire::LogRecord& record = entries[index].record;
    const Feeder& feeder = grid.feeders.at(record.feeder());
    const Outage outage = find_outage(state, record);
    return {
        {"feeder", feeder.name},
        {"substation", grid[feeder.substation].name},
        {"operation_count", record.operation_count()},
        {"opened_s", encode_time(outage.opened_time)},
        {"command_s", encode_time(record.closing().command_ns())},
        {"closed_s", encode_time(outage.closed_time)},
        {"committed_s", encode_time(entries[index].committed_time)},
        {"outage_duration_s", encode_if(outage.is_timed(), round_value(outage.get_duration_s()))},
        {"cause", get_cause_name(record.closing().cause())},
        {"reporter", grid.feeders.at(record.reporter()).name}};
  }));
}

HttpResponse list_audit_entries(const ApiRequest& request) {
  const auto& entries = request.get_synchronized_state().audit;
  const std::string id(request.get_text("request_id"));
  const stored::AuditEntry* match = id.empty() ? nullptr : find_request(entries, id);
  const std::size_t count = id.empty() ? entries.size() : std::size_t{match != nullptr};
  return make_json_response(encode_page(request, count, [&](std::size_t index) -> Json {
    const stored::AuditEntry& entry = match != nullptr ? *match : entries[index];
    return {{"time_s", encode_time(entry.time_ns())},
            {"request_id", entry.request_id()},
            {"operator", entry.operator_name()},
            {"subject", encode_if(!entry.operator_subject().empty(), entry.operator_subject())},
            {"description", entry.description()},
            {"note", entry.note()},
            {"changes", encode_changes(request.grid, entry)},
            {"accepted", entry.is_accepted()},
            {"reason", encode_if(!entry.is_accepted(), entry.reason())},
            {"message", entry.message()},
            {"feeders", encode_feeders(request.grid, entry.feeders())}};
  }));
}

const stored::Incident& get_requested_incident(const ApiRequest& request) {
  const std::uint64_t id = request.find_integer("id").value_or(0);
  for (const stored::Incident* incident : list_stored_incidents(request.get_synchronized_state())) {
    if (incident->id() == id) {
      return *incident;
    }
  }
  throw ApiError(404, "not_found", fmt::format("No retained incident has id {}.", id));
}

HttpResponse list_incidents(const ApiRequest& request) {
  const auto incidents = list_stored_incidents(request.get_synchronized_state());
  const std::vector<GridTime> confirmation_times = list_log_confirmation_times(request);
  return make_json_response(encode_page(request, incidents.size(), [&](std::size_t index) {
    return encode_incident(request, *incidents[index], confirmation_times);
  }));
}

HttpResponse get_incident(const ApiRequest& request) {
  const stored::Incident& incident = get_requested_incident(request);
  const auto openings = list_incident_openings(request.coordinator.get_state().log, incident);
  const auto encode_opening = [&](const LogEntry* entry) {
    return encode_log_entry(request.grid, request.coordinator.get_state(), *entry);
  };
  return make_json_response(
      {{"incident", encode_incident(request, incident, list_log_confirmation_times(request))},
       {"next_rank",
        encode_optional(describe_incident(request, incident).explain_next_rank(request.grid))},
       {"trace", encode_trace(incident.trace())},
       {"openings", encode_array(openings, encode_opening)}});
}

}  // namespace zomara::api
